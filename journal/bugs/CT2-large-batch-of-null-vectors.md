# CT2: an added vector column was read in very large batches

A batch followed an extent, and the extents keep their rows when a column is added. A null vector takes
no stored bytes, but its full width in Arrow, so a read of an added column of 768 floats returned one
batch of 731 MB.

**Fix.** The reader already sized each piece by its Arrow bytes, but only to group small ones. It now
also cuts a piece whose null vectors exceed 16 MiB. The choice between an eager and a streamed read
uses the same size, or a small array with such a column would still be decoded at once.

Test: `test_batches_of_an_added_vector_column_are_bounded`.
