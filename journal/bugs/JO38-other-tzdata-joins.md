# JO38: A node with another `tzdata` can join, and answer differently

- **Found by:** A model that read the journal and the documents.
- **Symptom:** A node that started while the others were paused joined and served users. The new
  test reproduces this.
- **Cause:** Silent nodes had no vote. A node also evaluated expressions for other nodes before the
  check, and after a refusal.
- **Fix:** The catalog records the release of the admitted nodes, and a silent live node votes for
  it. A node that differs from it asks every member. Until a node is admitted, neither of its
  processes applies time zone rules.
- **Failed attempts:** None.
- **Test:** `test_node_of_another_release_is_refused_while_the_others_are_silent`,
  `test_refused_node_applies_no_time_zone_rules`.
- **Cost:** A new catalog key, `release`. After a later upgrade, nodes serve once most of the live
  ones have started.
