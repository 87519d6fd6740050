# A backup replaced a later one, or a link

**Found by** independent tests of the clients and of outside components, as c11 and m4.

**How it showed.** After a handover, the old machine's nightly job replaced the new one's backup with its stale office. A backup to a symbolic link replaced the link, and the other disk kept the old file.

**Cause.** A copy of an office kept its lineage for good. And the check read through a link, where the rename did not.

**Fix.** Each backup draws an edition, and the office keeps all of them. It replaces only a backup whose edition it has. A count would not do, as the old machine can outrun the new one by backing up elsewhere. The check is made again just before the rename. A lock on the folder was dropped, as a job that runs under `flock` on that folder would wait for itself.

An independent test of that had the old machine's job run first each night, which kept the new one out. So a read-only wallet's office draws no edition. It can still be backed up, to carry it over. An old machine that has not heard of a restore can still come first, and the new one is then refused and says why.

`files::behind_links` gives the name for every replace by rename of a file that somebody may have linked: both backups, the estate, the marks, a deployment's and a registrar's files, and a node's directory, access file and figures. A link to a disk that is not mounted fails. A `.history` or `.estate` link that leads to another kind of file is refused. The scripts that run as root on hosts still follow no link, as a node's own user can make those.

**Tests.** `business/editions.rs`, and `links_are_followed_to_a_name_that_need_not_exist`.
