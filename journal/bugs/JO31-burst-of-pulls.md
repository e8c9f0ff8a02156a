# JO31: 400 pulls at once are accepted late (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Acceptance took up to 4.8 s.
- **Cause:** One control process accepts all of a client's pulls. On a busy machine each cost it
  5.5 ms of CPU time, and 11 ms while the accepted ones ran.
- **Fix:** None yet. Acceptances would have to share transactions and calls to the source, which was
  not tried.
- **Failed attempts:** Starting no queued pull for up to 3 s during a burst gave 4.2 and 4.5 s.
  Starting none at all gave 2.9 s, and 3.6 s if the client also opened connections without pauses.
  On five cores of a busy machine, with six etcd members on the same cores, starting none gave 5.8
  and 7.3 s, against 7.2 and 11.4 s unchanged. Also spreading the requests over both destination
  nodes gave 4.8 and 5.7 s. Acceptance alone used 21 to 29 s of CPU time, about 40% of it in etcd, so
  no order or placement of that work meets 2 s there. Other commands took at most 1.7 s in all six runs.
- **Test:** `test_burst_of_pulls_is_accepted_promptly`, expected to fail. In one run, on a busy
  machine, acceptance took up to 7.4 s and other commands 0.7 s. On five cores of a busier machine it
  took 12.6 and 15.3 s with the fix of ZH1, and 15.6 s without. Other commands took up to 2.1 s.
- **Later:** With the [node's queue](../command-queue.md), a script's last acceptance took 3.4 and 3.7 s on
  four cores. The entry node's control process used 2.3 to 2.5 s of CPU time by then, which alone exceeds 2 s.
