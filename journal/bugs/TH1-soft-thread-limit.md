# TH1: on starved cores, a worker exceeds its thread limit (open)

- **Symptom:** beside 100 pulls on overloaded cores, a one-core worker had 71 threads. Its limits add up to 62, and the tests allow 70.
- **Cause:** the data port adds a thread whenever all its handlers stall, to escape deadlocks. It cannot tell that from a wait for a core.
- **Tests:** `test_100_capped_pulls_with_the_default_queue` and `test_a_receiver_runs_many_pulls_on_a_bounded_number_of_threads` check the
  bound with a stall threshold of 1 s. The former also runs with the default, as an expected failure.
