//! An upgrade changes no saved payment's deadlines.

use super::{checksums, release};

#[test]
fn up_converts_nothing_while_a_release_before_0_7_0_holds_payments() {
    for name in ["27862d2", "0.4.0", "0.6.2"] {
        let shell = &release(name).shell;
        let stores =
            "tallyfern-data/chain tallyfern-data/data tallyfern-data/config tallyfern-data/*.toml";
        let before = checksums(shell, stores);
        shell.fails("up", 1, "would move their cutoffs");
        assert_eq!(checksums(shell, stores), before);
    }
}
