//! Dishonest relays, payers and payees against the real wallet, relay and tower.

mod backups;
mod copies;
mod defences;
mod ended;
mod grid;
mod groups;
mod moves;
mod on_payees;
mod on_payers;
mod on_records;
mod openings;
mod phones;
mod places;
mod repeats;
mod restores;
mod scene;
mod secrets;
mod splices;
mod stalls;
mod towers;
mod trunks;
mod unopened;
mod upgrades;
