[The patch](experiments/delete-overdraft.patch) let deletion vectors and the first extent of a compaction round
exceed the budget. It also gave compaction the headroom beside a pin, until that pin kept replaced extents (LM8).

| Case | With the patch |
|---|---|
| LM3 | Passed on small nodes. By the formula, full nodes above 8 GiB with 2-byte rows still refused |
| LM7 | Use fell below its level before the delete after about 50 s. With 1 GiB, only to 96% of it in 100 s |
| LM8 | Passed in 18 s |

## Why it was undone

A tester found that it [lost rows after two reboots](bugs/SW2-overdraft-prevents-restoration.md), and
[refused writes beside a long pin](bugs/SW1-compaction-beside-a-pin-blocks-writers.md). Both are worse than
the bugs that it fixed, and it weakened the promise that a node stays within its budget.

## Within the budget

| Option | Outcome |
|---|---|
| Use the headroom beside pins, once those of the previous round have ended | Built for LM8, and undone. A long pin is in every round, so it never qualifies, but one can follow short ones |
| Repeat rounds that lack memory for 20 s, not once | Built for LM7, and undone with it. A round often began before the last one's extents were collected, and the next came with the audit after 30 s |
| Leave a delete's wait for the headroom at 10 s | Failed. Compaction now occupies the headroom most of the time, and 4 of 11 second deletes were refused, against 0 of 9 with 0.6.0 |
| Pause compaction after a refused delete | Not built. The delete may need that compaction to make room |
| A headroom that follows the row count | Not built. It reserves 1/8 of a node with int8 rows, so it refuses LM3's write at 95.5%, which 0.6.0 accepts, and helps no stored array |
| Smaller extents on small nodes | Not built. A 64 MiB node needs about 0.5 MB, and their added pages would refuse LM7's write at 96.5% |

LM3 has no fix that stores deletion vectors within the budget: a random half of int8 rows takes one bit a row, 12% of the
node, while 4.5% is free and the old version must stay readable until the commit. The delete would have to store its
predicate, and evaluate it in every scan until compaction.

## Why that was undone too

With [the first two options](experiments/compaction-beside-short-pins.patch), use fell from 98% to 24% in 28 s beside
reads of 2 s, and LM7's case of 256 MiB passed in about 55 s. But a long pin that followed short ones kept the nodes
above 99%, and [two reboots lost rows](bugs/RB2-compaction-beside-pins-prevents-restoration.md).

[Restoration in the whole headroom, with current versions first](experiments/restore-in-whole-headroom.patch), passed
that case in 2 of 2 runs, at 99.6% and 98.9%. It was not adopted, and was not run on SW2's or LM8's case:

- A node that writers filled before its restoration would have no headroom for deletes, which is
  [why restoration has only a quarter](late-defects-of-0.3.0.md).
- Compaction reached 99.89% of the budget, and nothing shows that restored copies never take more pages than the originals.

Another attempt must let a rebooted node restore whatever it held. Limiting compaction beside pins to restoration's
quarter of the headroom was not tried.

## The third attempt

No node exceeds its budget, and restoration may use all of it. So a node regains whatever it held.

| Part | Reason |
|---|---|
| Restoration reserves and uses the whole headroom, and fetches current versions first | The reservation keeps writers, deletes and compaction from filling the node first, which was the reason for the quarter |
| Compaction gets no headroom on a node that is restoring | The copies of retired versions have no reservation |
| Compaction leaves 1/16 of the headroom | A restored copy can take a page more than its original, which is 0.2% of an extent of 2 MB |
| Beside pins it leaves 1/4, and takes none until the last round's pins have ended | A long pin keeps what a round replaces, and deletes still need their pages |
| Beside pins, only a node without room for one extent gives its headroom | Writers then lose less than an extent (SW1) |
| [Deletion filters](deletion-filters.md) | Vectors no longer take half of the headroom, and a second delete needs little of it |

A node that writers fill between its start and its first collection pass can still lose its headroom to restoration.
It then refuses deletes until an array is dropped, which is better than a missing copy.
