# KA29: a `MemoryError` could desynchronize a bulk process's channel

- **Found by** a review of the bulk processes. It was not seen in a running node.
- **Cause.** If the buffer for a large message could not be allocated, the rest of it stayed in the
  socket. The pool reuses a channel after any error but `ChannelClosedError`.
- **Fix.** A `MemoryError` of the channel itself is a `ChannelClosedError`, so the pool ends the
  process and repeats the task. One that the called function raises still arrives as its error.
- **Test.** `test_reply_that_finds_no_memory_ends_the_channel`.
- **Cost.** None.
