//! Dishonest relays, payers and payees against the real wallet, relay and tower.

mod grid;
mod on_payees;
mod on_payers;
mod on_records;
mod phones;
mod scene;
mod secrets;
mod stalls;
mod trunks;
