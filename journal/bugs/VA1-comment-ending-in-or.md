# VA1: A comment that ends in "or" changes the filter

- **Found by:** A model that tested values and answers.
- **Symptom:** After such a comment, 16 or more `OR`-ed equalities bound as one operand of the
  preceding `AND`.
- **Cause:** The rewrite of long runs matched the raw text, and took the comment's last word for the
  operator.
- **Fix:** A run is rewritten only if an `OR` token precedes it.
- **Failed attempts:** None.
- **Test:** `test_comment_does_not_change_selected_rows`.
- **Cost:** None.
