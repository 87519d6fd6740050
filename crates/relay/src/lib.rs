//! Relays: held payments, mailboxes and trunks.
