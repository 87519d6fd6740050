//! The lists that a wallet's office keeps.

use super::on_a_small_disk;

#[test]
fn tokens_and_webhooks_can_be_listed_from_a_read_only_disk() {
    let said = on_a_small_disk(
        r#"look() { for it in token webhook; do wallet $it list >/dev/null || echo $it; done; }
        wallet token add till --may read >/dev/null && [ -z "$(look)" ] &&
            mount -o remount,ro disk && look && wallet token list | grep -qx 'till may read'"#,
    );
    assert!(said.is_empty(), "cannot be listed:\n{said}");
}
