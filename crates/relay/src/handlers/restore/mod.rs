//! After lost data: a phone's backup, and a relay on old disks.

mod check_witnesses;
mod halt_if_old;
mod send_backup;
mod settle_abandoned;
