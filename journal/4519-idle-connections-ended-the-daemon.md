# Idle connections ended the daemon

An independent test of a business's everyday cases found FIELD-3. Under a hard limit of 1,024 files, idle connections took them all, and the wallet ended as it could not write its mark.
The listener allowed 4,096 connections whatever the limit was. It now leaves the wallet 512 files, or half of a lower limit. Test: `idle_connections_leave_a_daemon_its_own_files`.
