# LM12: `coalesce` and `CASE` copied huge null vectors

- **Found by** a model that tested the fixes of GU3.
- **Symptom.** `coalesce` of null vectors of 512 MiB took 2 GB for one row, and `CASE` 1 GB. A pull of
  two rows with 16 such expressions was still counting after 15 s.
- **Cause.** A decoded null is untouched zero pages. Both operators concatenated their operands and
  then took rows, and the encoder copied the bytes of null vectors.
- **Fix.** If one operand supplies all rows of a batch, it is the result. A batch of huge vectors has
  one row, so that always applies. A fixed-size column of only nulls is encoded without its bytes.
- **Test.** `test_choice_among_huge_null_vectors_copies_none`.
- **Cost.** None.

Two related leads no longer reproduce. Setting one vector of a 512 MiB column to NULL grows a node
by under 60 MiB, and the read after adding 800 columns has batches of 18 MiB.
