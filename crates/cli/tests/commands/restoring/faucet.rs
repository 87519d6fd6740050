//! 0.7.0 drew the id of a faucet's order that had none, and kept it only in its file.

use super::doubts::restore;
use crate::rig::{SMALL_CLUSTER, Shell};

#[test]
#[should_panic(expected = "the coin is drawn again")]
fn a_faucets_coin_with_a_drawn_id_is_known_after_a_restore() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w alice --wait 90");
    shell.ok("wallet deposit -w alice --faucet 5000 --id 123456789012 --wait 90");
    restore(&shell, "found");
    let repeat = shell.command("wallet deposit -w found --faucet 5000 --wait 90").output().unwrap();
    assert!(!repeat.status.success(), "the coin is drawn again");
    assert_eq!(repeat.status.code(), Some(3));
}
