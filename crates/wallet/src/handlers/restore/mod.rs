//! Getting a wallet back from its words, and passing it to another phone.

mod doubt_payments;
mod fetch_backups;
mod hand_over_wallet;
mod overrule_checks;
mod recover_channel;
mod take_backup;
mod take_diary;
mod yield_to_successor;
