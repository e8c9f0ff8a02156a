# Authenticating without a catalog

Recovery, the monitoring pages and the data port must accept tokens while the catalog is down. The
first design used the last record that the process had read, or else the configuration. So a
restarted node accepted the bootstrap token after its revocation, and a running node accepted any
revoked token that had not been presented to it since.

| Option | Why not |
|---|---|
| Refuse every token without a catalog | A lost catalog could not be recovered. |
| Save the records that the node has read | A node that served no request, or was down, misses the revocation. |
| Ask a majority of the nodes | Recovery is then impossible after losing half of the machines. |

Each node now saves all principal records. A change is pushed to the live nodes before it is
acknowledged, and polled every 10 s. A process that never reached the catalog accepts no token,
unless the catalog answers and is empty or rolled back; it then merges the records of up to 16 other
nodes first. Two cases remain: a running node that is partitioned during the revocation, and a lost
catalog where none of the nodes asked has the revocation.
