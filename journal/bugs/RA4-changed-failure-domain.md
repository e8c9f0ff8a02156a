# RA4 (RE3): after a node changed its failure domain, one domain held both copies

- **Found by** two models, which tested races in storage and the operator's procedures.
- **Symptom.** After `failure_domain` was set to the rack, or a node was moved to another node's host,
  the status was healthy, and the loss of that rack or host took rows.
- **Cause.** Status and repair counted holders, not their domains. A shard's catalog record has only the
  union of its extents' holders, so it could not show the difference.
- **Fix.** The writer of a manifest checks each extent, and records in `Shard.domain_digest` which holders
  shared a domain. If holders share a domain and the digest differs, the shard has no proof: it counts as
  under-replicated until repair has checked it and separated its copies. Reacting only to a node's
  registration would miss the copies that 0.4.0 left, and reading manifests would delay the status.
  A write that spans such a change separates its copies before it commits; it used to be refused.
- **Tests.** `test_rows_survive_rack_after_failure_domains_change`,
  `test_rows_survive_reboot_after_replacement_on_existing_host`,
  `test_rows_survive_loss_of_rack_after_rolling_restart`, `tests/maintenance/test_failure_domains.py`.
- **Cost.** A shard's record has one more field, of 1 to 9 bytes. Older records read as having no proof, so
  where nodes share domains, repair checks each shard once after an upgrade. An array with more `replicas`
  than the cluster has domains stays under-replicated, and refuses updates as it does appends.
