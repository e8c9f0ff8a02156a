# One policy for silence

## Problem

Commands at the start of a cut took 3 to 9 s (XC3 to XC5), and an unanswerable one 16 s (DC2). No timer
was long. But calls to workers, commit routing, the commit mirror, uploads, key uploads and the link
monitor each had their own, with five lists of suspects in a node and two in a client. A silent node
cost a command one wait for each of them.

## Options

| Option | Assessment |
|---|---|
| Fail a call when TCP gets no acknowledgement, as for a refused connection | The simplest rule, but a false positive on a lossy link fails a call instead of moving it. Not built |
| The client repeats a slow command on a second node | Needs no evidence, but doubles the work in an overload. Not built |
| Fail over whenever two peers are suspects | Starved workers are suspects too, so an overload would cancel its own commands. Not built |
| One state machine for each port, and failover only with evidence about the links | Chosen |

`cluster/silence.py` has the states, and `cluster/link_monitor.py` the evidence. The router's prober, the
lists of the mirror and the uploader, and both special cases of key uploads are deleted. Blocking calls
cannot probe, so they share one first timeout.

## What each change gained

Four nodes with etcd and 1 Gbit/s links on four cores of a busy machine. The client's node is the commit
node, and the command starts with the cut. Cells are seconds, from single runs unless they are ranges.

| Cumulative change | Update, two peers lost | Update, all peers lost | Write of 400 kB, all peers lost |
|---|---|---|---|
| Before, from the entries of XC3 and XC4 | 1.4 to 3.4 | 2.8 to 3.8 | not measured |
| Links are checked from the first overdue probe, several at once. etcd is a witness | 2.1 to 2.5 | 2.0 | 3.5 |
| A worker's blocking calls end with its links. The client's next step avoids that node | 2.5 | 2.0 | 1.0 |
| A mutation carries its suspects to the workers | 1.2 to 1.3 (12 runs), once 1.8 | 1.6 | not repeated |

The cut node now refuses after 0.7 to 0.8 s. Queries and appends took 1.4 to 1.5 s, and later commands
under 0.15 s. A staged write can still wait for a second node of the cut, for up to 1.1 s.

## The loss of the client's node

The node is isolated as the command starts. Each range is four runs. The client's own timeout is 1 s of it.

| Append, write, read | Update | Query | Pull within the cluster, with a shard on every node |
|---|---|---|---|
| 1.0 to 1.1 | 1.3 | 1.4 to 1.6 | Accepted after about 1, visible after 4.3 to 5.5 |

A read took 2.5 to 3.1 s beside pulls while it kept its own suspects. A query's request carries none. A
pull's coordinator and receivers still have their own timers, and wait for the failure report.

## Lasting cuts on saturated cores

`python -m chaos local --profiles partial_cuts --fault-count 6` ran once on four cores, at 2.6 runnable
threads for each. Answers were right. The p99 was 1.0 and 2.0 s for the probes' commands, 1.7 s for reads
and for new pulls, and **5.1 s for updates**, whose median was 1.1 s. Of the source's 879 calls during its
three cuts, 84 were late, against 10 of 1,201 during the destination's. One counting pull also showed no
progress for 3 s without failing, which was not traced. Without that load, four writers of one array took
at most 1.2 s during a cut between two nodes.

## Wrong guesses

- Suspicion expires after 5 s, so a lasting cut delays a call again and again. Probing a suspect in the
  background changed nothing: 23 and 24 slow calls of about 450. Probably blocking calls, which have no
  monitor, find most suspects. It was removed.
- The first measurements showed 1.4 s before suspects travelled. Their array had a single shard, so no
  second worker waited for the cut node.
- Copying a caller's suspects, as merges do, is unsafe between workers: two could renew each other's
  suspicion forever, and move a healthy node's extents. A callee probes each for one tick instead.
- At first any reported suspect failed its calls. A test then showed that a query no longer waited for
  a paused only holder. The host must now be silent too.
- Unanswered pings and a prompt etcd do not show a cut, because paused or starved peers look the same.
  A plain TCP connection does, since the kernel accepts it.

## Cost

A node with a slow command pings its successor five times a second. With one copy, a query no longer
outlasts a cut of 2 to 7 s: it fails once the node is reported, as after a crash.

## Delays that remain

| ID | Delay | Why it stays |
|---|---|---|
| KA50 | With one copy, a query fails during a cut of 2 to 7 s | When the node is reported, a brief cut looks like a lasting one. Waiting for its end brings back [DC2](bugs/DC2-slow-failure-beside-a-cut-node.md) |
| KA43 | Behind a relay, a silent node's hedge waits for a long scan | The failure report ends that wait after about 2 s, so passing suspects on early would gain at most 1.4 s. Not built |
| KA40 | A write of 600,000 rows takes 5.7 s as one of two racks is paused | Not measured again. An upload of that size waits up to 4 s longer for a silent node, and the rack's nodes are reported in several rounds |
| KA39 | A drain moved one or two arrays a second in a fault run | Not reproduced without that load: nine nodes on three cores drained 100 arrays in 4.6 s, and 400 in 14.7 s |
| | `add_columns` took 3.1 to 3.7 s if it started with the fault | It waits 3 s for a holder, because giving up copies all of that holder's extents |
