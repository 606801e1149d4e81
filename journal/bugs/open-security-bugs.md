# Security bugs that stay open

Security reviews found these. In each, a supported use gives the system the same input as the attack, so refusing one refuses the other.
Process cases are under `testing/processes/cases`.

| Bug | Why it stays | Expected failure |
| --- | --- | --- |
| A headset raises an emergency in another user's name | Tried: a relay adopted an open alert only from its sender. That passed this test, and failed `an_offer_restores_a_lost_alert_but_cannot_end_one`, so it lost an emergency. A signature would not help, because headsets of 0.2.0 return none | `a_headset_cannot_raise_an_alert_in_the_name_of_another_user` |
| A backup reveals short badges | A new cluster that restores only the backup recognizes its badges, as a run with two clusters showed. So can any holder of the file. Encrypting the badge key under the CA's key would end that, and lose every badge in such a rebuild. Not built | `pooled_devices/short-badge-is-searchable` |
| A state file reveals its holder's short badge | A restarted device must recognize that badge with no majority, from its own files. A hash that takes a whole second would delay a search of four digits by under three hours. Not built | The same, with `--state-file` |
| A node that stolen credentials added outlasts a rotation | The test's commands are also those of an operator who has no admin token and replaces that control node. The thief holds the CA's key, so can also name any other node as the origin | `certificates/copied-credentials-outlast-rotation` |
| A removed relay serves headsets that were off | None of them has received anything since before the removal. To them it is an outage of the control nodes, in which voice must work | `nodes/removed-relay-serves-returning-headset` |
| Another cluster's 0.1.0 directory is accepted | That format has no cluster id. With equal names and addresses, nothing tells it from the node's own | `nodes/foreign-legacy-directory-is-accepted` |
| A CA of 0.1.0 has no name constraints | A new certificate for the same key leaves the installed copies valid for any name. Only a rotation retires that key | `certificates/legacy-ca-has-no-name-constraints` |
| Old disks at a whole site revive a revoked token | Its nodes get the same input as after [a power cut](power-cut-with-dead-site-hides-emergency.md), when they must show emergencies. A running headset with a newer view could tell the two apart; that is untried | `access/old-disk-accepts-revoked-token --case old --site` |
| Each control node counts failed sign-ins by itself | Sign-in must work on a node that is cut off, which cannot learn the others' counts. Sharing them while connected needs a new message between control nodes, and would divide the rate of guesses only by their number. The API's limits say "on each node". Not built | `access/sign-in-limit-holds-per-node` |
| A headset that missed a confirmed rotation cannot connect | It trusts only the retired key. It could not tell the cluster from that key's thief | `certificates/headset-misses-rotation` |

## Default settings

Each of these four needs a stolen file or host. These are arguments from the design; no fix was built.

- **Short badges.** Backups and state files are written for their owner only. A backup is enough to rebuild a cluster that accepts the badge, and a
  state file to restart a device that does. So each file decides whether a guess is right, whatever its hash, and four digits are 10,000 guesses. Only a secret
  outside the file helps: a passphrase at each restore, or a TPM in each device. Files of 0.2.0 would stay searchable.
  Keying the state file's digest with the device's private key would pass its test, but whoever takes the device has that key too.
- **A stolen control host.** It holds the CA's key and a copy of the cluster's state, so it can do whatever a real control node can. No message can tell the two apart.
- **A compromised relay.** Each hop has its own key, so a relay holds the speech. Keys for each channel would be a new wire protocol, which 0.2.0 headsets cannot use.
- **A CA of 0.1.0.** The risk is in browsers that trust that root, which no control node can change. A new cluster has the constraints.
