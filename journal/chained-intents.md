# A small change is one call and one transaction

## Problem

A one-row append took 11 sequential round trips: open an intent (2), the request and its forwarding (2),
read the array (1), store an extent and a manifest through the owner (3 or 4), commit (1), and copy the
commit (1). The intent does two jobs. It keeps collection from the new blocks, and it admits one commit.

## Options

| Option | Assessment |
|---|---|
| The client generates the ID, and the commit requires that no receipt has it | Receipts expire, so a delayed request needs a horizon that the client cannot know without a call. Blocks need another protection. Not built |
| An intent is open until a receipt or tombstone says otherwise | To free the blocks of an old append, a collector would have to write a tombstone. Not built |
| Each commit node keeps open intents, or a watermark | Needs the client's ID as well, so two IDs in every path, and an idle node must renew or lose them. Not built |
| **Each commit opens its client's next intent** | Chosen. It needs no new rule for collection or retries |

The price is that a process's first two changes, and those after 10 s without one, still open their own
intent. Chaining from the first would leave an intent behind every command-line call. A change also
takes three of a transaction's writes, so a group has 36 changes instead of 48.

## Proof

Nothing about an intent differs, except which transaction opens it.

- **Collection.** A node lists its store, and then reads the intents. A block in that listing was
  written for a request whose ID the client had from a commit, so the intent was opened before the
  listing. The snapshot therefore shows it as open, committed or aborted. If it is open, the block stays.
  If it has committed, a version lists the block. If it was aborted or has expired, the commit fails,
  because it compares the intent's revision.
- **Retries.** One transaction deletes the intent and writes the receipt, which names the next one. A
  repeated request finds the receipt. A node generates each ID for one transaction, so no delayed
  request can open it again.
- **An intent that has ended.** The error proves that the change had no effect, so the client opens
  another. After a silence as long as a receipt's life, the error is `OutcomeUnknownError` instead, and
  nothing is repeated.
- **Blocks before the read.** An append stores its rows on the version that its node knows, while it
  reads the array and the intent. It commits only if both agree. Otherwise its blocks, which have new
  IDs, are garbage under an ended or still open intent. Only chained IDs may do this, so a user cannot
  tag blocks with a transfer's intent.

The read could be omitted, since the commit compares everything. It stays because, without a quorum,
a read fails for certain within 2 s, whereas a commit has an unknown outcome.

## Round trips of an append

These are counted from the code. Only the total was measured.

| Change | Saves |
|---|---|
| The chained intent | 2 |
| The receipt names the commit node, which the client then calls | 1 |
| The read runs beside the storing | 1 |
| All holders build the same extent and manifest at once. Their IDs are hashes, which the commit node compares. Any difference, error or silence falls back to the owner's merge | 2 or 3 |

Four remain: the request, the holders, etcd and the commit's copy. [Command
costs](command-costs.md#release-060) has the measurements.

A silent node used to cost a write one timeout because the opening call found it. Now the client
rebuilds its request with the suspects before each retry. A silent commit node costs 1 s instead of 0.75 s.

A small upsert or delete by key carries its rows, once the client knows their schema from a staged one.
The node still stores them as a shard before the scan, so an upsert takes about 15 round trips.

## Repair

Repair and rebalancing paused the commit node's queue through two endpoints and a timer. They now send
their replacements to that node, which commits under the queue's lock, as for a rename. Writers wait for
a rebase for 0.125 s at first, and twice as long each time it was not enough.
