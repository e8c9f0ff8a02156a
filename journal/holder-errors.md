# One error for all holders, and reasons instead of texts

## Problem

A model that reviewed the design ran three failover loops with an overloaded holder. One raised `OverloadedError`,
which clients retry, and two reported unavailable rows. Four wrappers lost the class again. Eleven checks searched
a message for a phrase, although the loops concatenate other nodes' messages. So a node that only relayed
`cannot reach live nodes` could be avoided as if it had lost its own links.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who picks the class | `cluster/holder_errors.py`, for the three loops, uploads, manifest writes and reads. A loop takes the message's subject, so its callers no longer wrap it. The check of lost rows passes an overload on | One loop for all: they differ in concurrency and in their timeouts |
| What selects a recovery path | `ErrorReason`, which travels in `ErrorMessage` and which a wrapper must pass on explicitly | A subclass for each reason. It would change the type that users see, and the checks for an exact `DataUnavailableError` |
| Which failures cause suspicion | Any failure in transit, for blocking and asynchronous calls alike. Any result ends it | |

A protocol mismatch is still recognized by its text, once, where the message is decoded: earlier releases send no reason.

## Suspicion that stays separate

A read, a listing and a copy job keep their suspects until these answer or the job ends. With the shared 5 s, a silent
node would cost a long job one timeout every 5 s. Trying a copy job's suspect last was built and removed: it doubles the
wait for a lost source, which `tests/maintenance/test_copying.py` limits to one timeout, and repair repeats the job anyway.
