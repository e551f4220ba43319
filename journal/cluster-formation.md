# Forming a new cluster

## Problem

In 0.1.0, `init` wrote three disk ids into the configuration, and `init --controller-id` copied one onto an
empty disk. A provisioning script that ran again after a disk loss recreated a voter without its log. The
check for restored disks caught that only if a peer that knew the old disk was reachable. Two such
controllers formed a majority with no history.

## Options

| Option | Why not |
| --- | --- |
| `init` asks the other controllers first | It must succeed when none answers, because that is also the first installation. |
| `init` deletes the id from the file that it read | Configuration management restores the file. |
| `init` prints a random id that the operator copies into the file | A second round of distribution, and three Kubernetes clusters share nothing. |
| **Random ids, a marker, and unanimity** | Chosen. |

`init` now gives the disk a random id and a marker file. The first controller writes the first
configuration once all three report a marked disk that belongs to no group, and no node reports metadata.
It uses the forced configuration that the recovery of the controllers already had. A disk that has
joined the group refuses, so no second group forms while one such disk exists.

The cost: the first start needs all three controllers instead of two. The offsets topic already needed a
broker in every region. Reformatting all three while no broker reports still forms an empty cluster with the old id.

Clusters of 0.1.0 keep `controller_disk_ids`, because their logs do not record the first configuration.
Nothing writes those ids to a disk any more.
