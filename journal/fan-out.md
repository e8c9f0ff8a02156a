# Calls to many nodes

## Problem

A query's node called every other node itself, so 256 nodes meant 256 sends in one interpreter, and in
time all N² connections. The status had relays and a rule for silence of its own. A listing of backups
waited 10 to 25 s with one link cut (SX7).

| Option | Assessment |
|---|---|
| Relays that merge query states | Saves the coordinator's decoding too, but each relay must redo the shares of a failed node, and it serves only queries. Not built |
| One relay for each group, the same for all callers | Fewer connections, but one node in 16 would carry every fan-out. Not built |
| Relays that pass opaque requests, chosen by the caller's ID | Chosen. A call site only uses another object |

A relay answers when each of its nodes has answered or is suspect. The caller repeats the rest directly,
and all of them if the relay is silent. So a relay can cost time, but changes no outcome. The status's
relays and their timers are deleted.

In `tests/cluster/test_fan_out.py`, 256 simulated nodes each call all others, and none uses more than 48
links. With 64 real nodes on four cores, a full aggregate took 80 ms and 229 CPU ms without relays, and
84 and 104 ms, and 260 and 349 CPU ms, in two runs with them. So where all nodes share the cores, relays
cost a round trip and gain nothing. The coordinator sends 4 requests instead of 64, but the gain on
separate machines was not measured.

The coordinator still decodes every reply. A hedge for a silent node starts only when its relay has
answered, so beside a long scan it waits for that scan or for the failure report.

## SX7

The first guess was that the listing's node waits for every member. That was half of it, and that call
now stops at a suspect. But each backup's check also asked all holders of every file, although one copy
suffices. It now asks its own node first. With the listing's node at the cut, the listing still took
23 s, because the check fetched the manifest from the silent owner before it tried its own directory.

XC3 to XC5 were solved later, with [one policy for silence](silence.md).
