//! A panic becomes the app's exception only if it unwinds.

#[test]
fn the_profile_that_apps_are_built_with_unwinds() {
    let workspace: toml::Table = include_str!("../../Cargo.toml").parse().unwrap();
    let strategy = workspace["profile"]["release"].get("panic").and_then(|it| it.as_str());
    assert!(strategy != Some("abort"), "a panic aborts the app");
}
