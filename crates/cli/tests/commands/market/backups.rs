//! A registrar whose files have come back from a backup.

use serde_json::json;

use super::numbers::{Registrar, appoint, give_bobs_number_to_carol};
use super::passes::{in_force, with_passes};
use super::rig::Market;
use crate::rig::eventually;

const BOB: &str = "0712345678";
const ALICE: &str = "0722000111";
const COPY: &str = "this is a copy of the registrar's book";
const OLD: &str = "this book lacks changes";

fn sh(market: &Market, script: &str) {
    assert!(market.command_of("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

#[track_caller]
fn assert_refuses(market: &Market, cause: &str) {
    market.fails(&format!("registrar show {BOB}"), 1, cause);
    market.start_with_progress("registrar serve --http 127.0.0.1:0").read_until(cause);
}

#[test]
fn no_backup_serves_however_it_is_put_back_and_the_original_still_does() {
    let market = Market::open();
    drop(Registrar::open(&market));
    sh(&market, "cp -a registrar backup");
    give_bobs_number_to_carol(&market, &Registrar::start(&market));
    sh(&market, "cp -a registrar latest");

    for putting_back in [
        "cp -a backup/. registrar",
        "rm -f registrar/numbers.db*; cp backup/numbers.db* registrar",
        "tar -cC backup . | tar -xC registrar",
    ] {
        sh(&market, &format!("rm -f registrar/numbers.db-*; {putting_back}"));
        assert_refuses(&market, OLD);
        market.fails("registrar recover --complete", 1, OLD);
        sh(&market, "rm -f registrar/numbers.db*; cp latest/numbers.db* registrar");
        assert!(market.ok(&format!("registrar show {BOB}")).contains("Carol Njeri"));
    }

    sh(&market, "mv registrar original; cp -a backup registrar");
    assert_refuses(&market, COPY);
    sh(&market, "rm registrar/mark-*");
    assert_refuses(&market, COPY);
    sh(&market, "rm -r registrar; mv original registrar");
    let _registrar = Registrar::start(&market);
    market.ok(&format!("wallet pay -w alice {BOB} 5 --name 'Carol Njeri' --wait 90"));
}

#[test]
fn a_registrar_that_has_moved_whole_keeps_its_key_and_its_earlier_copies_stay_out() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    market.fails("registrar recover", 1, "stop it first");
    drop(registrar);
    sh(&market, "mv registrar original; cp -a original registrar");
    assert_refuses(&market, COPY);
    market.ok("registrar recover --complete");
    let registrar = Registrar::start(&market);
    market.ok(&format!("wallet pay -w alice {BOB} 5 --wait 90"));
    drop(registrar);
    sh(&market, "rm -f registrar/numbers.db*; cp original/numbers.db* registrar");
    assert_refuses(&market, OLD);
}

#[test]
fn a_recovered_registrar_answers_nobody_until_it_has_its_changes_and_is_listed() {
    let (market, registrar) = with_passes();
    drop(registrar);
    sh(&market, "cp -a registrar backup");
    let repeat_changes = |registrar: &Registrar| {
        give_bobs_number_to_carol(&market, registrar);
        let suspend = json!({"is_suspended": true});
        registrar.desk.expect(200, &format!("PUT /v1/passes/{ALICE}"), &suspend);
    };
    let registrar = Registrar::start(&market);
    repeat_changes(&registrar);
    in_force(&market, ALICE);
    drop(registrar);

    sh(&market, "rm -r registrar; cp -a backup registrar");
    let code = market.ok("registrar recover");
    let registrar = Registrar::start(&market);
    market.fails(&format!("wallet look-up -w bob {BOB} --wait 2"), 1, "cannot be checked");
    let pay =
        |amount: u32| format!("wallet pay -w alice {} {amount} --wait 90", market.invoice("bob"));
    market.fails(&pay(5), 1, "has suspended this wallet");

    repeat_changes(&registrar);
    appoint(&market, &code);
    assert!(market.ok(&format!("wallet look-up -w bob {BOB} --wait 90")).contains("Carol Njeri"));
    eventually(|| {
        let pass = registrar.desk.get(&format!("/v1/passes/{ALICE}"));
        if pass["relay"] == 0 { Ok(()) } else { Err(format!("no relay has named her: {pass}")) }
    });
    market.fails(&pay(6), 1, "has suspended this wallet");
    market.ok(&format!("registrar reinstate {ALICE}"));
    in_force(&market, ALICE);
    market.ok(&pay(7));
}

/// Puts the files back where they were, mark and all, as an image of the whole disk does.
fn put_image_back(market: &Market) {
    let files = "rm -f registrar/numbers.db* registrar/filed-*; cp image/numbers.db* image/filed-* registrar";
    let mark = "mv registrar/mark-* mark; mv mark registrar/$(basename image/mark-*)";
    sh(market, &format!("{files}; {mark}"));
}

#[test]
fn a_registrar_on_an_image_of_its_whole_disk_answers_nobody() {
    let market = Market::open();
    drop(Registrar::open(&market));
    sh(&market, "cp -a registrar image");
    let carol = market.invoice("carol");
    market.ok(&format!("registrar add {BOB} {carol} 'Carol Njeri' --replace"));

    put_image_back(&market);
    market.fails(&format!("registrar add 0700000001 {carol} 'Carol Njeri'"), 1, OLD);
    put_image_back(&market);
    let mut serving = market.start_with_progress("registrar serve --http 127.0.0.1:0");
    market.fails(&format!("wallet pay -w alice {BOB} 5 --wait 5"), 1, "cannot be checked");
    serving.read_until(OLD);
    market.fails("registrar recover --complete", 1, OLD);
}

#[test]
fn a_bulk_call_that_says_two_things_of_one_number_stores_nothing() {
    let market = Market::open();
    let registrar = Registrar::open(&market);
    let entry = |it| json!({"invoice": market.invoice(it), "name": "A Wanjiru", "replace": true});
    let (bob, carol) = (entry("bob"), entry("carol"));
    registrar.desk.expect(409, "POST /v1/numbers", &json!({"0700000001": bob, "700000001": carol}));
    market.fails("registrar show 0700000001", 1, "is not registered");
    registrar.desk.expect(200, "POST /v1/numbers", &json!({"0700000001": bob, "700000001": bob}));
}

#[test]
fn a_backup_that_is_copied_under_the_latest_log_is_old_and_is_recovered_without_that() {
    let market = Market::open();
    drop(Registrar::open(&market));
    market.ok(&format!("registrar show {BOB}"));
    sh(&market, "cp -a registrar backup; test ! -e backup/numbers.db-wal");
    give_bobs_number_to_carol(&market, &Registrar::start(&market));
    sh(&market, "test -s registrar/numbers.db-wal; cp -a backup/. registrar");
    assert_refuses(&market, OLD);
    market.fails("registrar recover --complete", 1, OLD);
    market.ok("registrar recover");
    assert!(market.ok(&format!("registrar show {BOB}")).contains("Bob Otieno"));
}
