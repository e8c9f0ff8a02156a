# HY5: `list_tags` waited for a paused node

- **Found by** a model that checked recorded client histories.
- **Symptom.** A call that started before the node's failure report took 7.6 s. A silent or dead holder's
  copies then counted as 0 in `retained_bytes`.
- **Cause.** It waited for every holder to measure its own copies (`maintenance/tag_usage.py`).
- **Fix.** The call uses `collect_answers`, like the status. If a holder is silent, the others are asked
  again, and the first one that holds an extent counts it for the silent ones too. An extent without
  an answering holder counts in full, because no node can tell which blocks it shares.
- **Rejected.** Omitting the silent node is as fast, but gives a wrong number.
- **Cost.** A second round of calls beside a silent node. The listing took 0.7 s beside a paused, an isolated
  and a cut node, with the same `retained_bytes` as before the fault.
- **Test.** `tests/overload/test_paused_node_listings.py`.
