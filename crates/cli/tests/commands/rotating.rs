//! An operator replaces keys on a running network, while some phones pay and others sleep.

use std::fs;

use crate::old_disks::on_some_host;
use crate::rig::Rehearsal;

#[test]
fn a_node_takes_its_secrets_from_the_credential_that_its_unit_names() {
    let shell = Rehearsal::plan("");
    let unit = fs::read_to_string(on_some_host(&shell, "systemd/tallyfern-tower-0.service"));
    let credential = "\nLoadCredential=tower-0.secrets:/opt/tallyfern/secrets/tower-0.secrets\n";
    assert!(unit.unwrap().contains(credential));
    fs::copy(on_some_host(&shell, "secrets/tower-1.secrets"), shell.path("tower-0.secrets"))
        .unwrap();
    let mut tower = shell.command("tower --config");
    tower.arg(on_some_host(&shell, "config/tower-0.toml"));
    let said = tower.env("CREDENTIALS_DIRECTORY", shell.path("")).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("the seed is not that of tower-0"));
}
