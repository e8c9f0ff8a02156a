# VL8: Exact decimal text with many zeros was refused

- **Found by:** A model that tested clients and values.
- **Symptom:** A cast refused `123.5` followed by 37 zeros, though the type holds the value.
- **Cause:** Arrow accumulates all digits in the type's width before it rescales.
- **Fix:** Text with more digits than that width holds takes Python's parser, like text of an extreme scale.
- **Failed attempts:** None.
- **Test:** `test_text_with_any_padding_is_parsed`. Of the finder's 1,500 casts, 53 were refused, and now none.
- **Cost:** One more pass over the texts, and Python's time for each distinct long one.
