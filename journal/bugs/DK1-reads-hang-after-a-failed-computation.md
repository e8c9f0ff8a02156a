# DK1: Dask's reads hung after a failed computation (fixed)

Seen once in a full test run at 371a57ca, on a loaded machine. In `tests/engines/test_dask.py`, `test_failed_computation_releases_the_pin`
still saw its pin after 60 s, and the next two tests on the same workers timed out. One stack sample, seven minutes later, had a worker's
task waiting for the reply to `open_read`. About 110 further runs did not reproduce it.

**Cause.** That call has a deadline, so the whole interpreter had stopped. In Python 3.11.7, `sys._current_frames` allocates while it
holds the lock of the thread list (python/cpython#106883), and a Dask worker's profiler calls it every 10 ms. If the allocation runs a
garbage collection, Dask's `gc` callback releases the GIL. A thread that then starts or exits waits for the lock with the GIL held. A
worker starts and ends several threads when it unpickles a frame. The node kept renewing the pin, because the connection stayed open.
The failed computation was a coincidence.

| Worker whose collections run only inside that call | Result |
|---|---|
| Young collections only | 12 of 12 computations finished |
| Full collections | The first hung. The native stack had `_PyThread_CurrentFrames`, Dask's callback, and an exiting thread waiting for a lock |
| Full collections, with the fix | 40 of 40 finished |

The original hang has no native stack, so the identity of the two is inferred from their symptoms.

**Fix.** A client in a process that has imported `distributed` disables collections during the call, as later releases of Python 3.11 do (`client/frame_guard.py`).

**Wrong guess.** A pin's finalizer starts a thread, which would also deadlock there. But the reproduction needs no finalizer of ours, so
moving that work to the lease's thread would not have fixed it. Turning off the profiler would have helped only the tests.
