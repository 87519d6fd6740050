//! An operator certifies a trader's name, and then replaces its key twice.

use crate::rig::Rehearsal;

#[test]
fn a_certified_name_outlasts_its_key_unless_that_was_stolen() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    for wallet in ["trader", "buyer"] {
        shell.ok(&format!("wallet new -w {wallet} --balance 0 --wait 90"));
    }
    let certify = |key| {
        let code = shell.ok(&format!("deploy certify {} Tea --key {key}", shell.invoice("trader")));
        format!("--certificate {}", code.trim())
    };
    let is_certified = |printed: &str| {
        shell.sync_until("buyer", |_| true);
        shell.json(&format!("wallet pay -w buyer {printed} 5 --quote"))[0]["name"]["is_certified"]
            == true
    };
    let certificate = certify("signing.key");
    shell.fails(&format!("wallet name -w buyer Tea {certificate}"), 1, "another name, wallet");
    shell.ok(&format!("wallet name -w trader Tea {certificate}"));
    let printed = shell.invoice("trader");
    shell.ok("deploy rotate authority --key signing.key --new-key second.key");
    assert!(is_certified(&printed));

    shell.ok("deploy rotate authority --key second.key --new-key third.key --void-names");
    assert!(!is_certified(&printed));
    let renew = format!("wallet name -w trader Tea {}", certify("third.key"));
    shell.fails(&renew, 1, "sync first");
    shell.sync_until("trader", |_| true);
    shell.ok(&renew);
    assert!(is_certified(&shell.invoice("trader")));
}
