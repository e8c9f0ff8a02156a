# KA35: an idle worker kept threads after pulls

- **Found by** a model that read the journal. A worker kept 25 to 30 threads, against 9 to 11 before.
- **Fix.** None of its own. The pool of SX11 ends idle threads, and streams now share one thread.
- **Measured.** Around twelve pulls, half of them sorted, a destination's worker had 12 threads and 30
  descriptors before, 29 and 95 right after, and 12 and 26 after 70 idle seconds.
- **Test.** `test_idle_threads_end_and_no_task_is_lost_meanwhile`.
