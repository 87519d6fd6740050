//! Takes from libphonenumber the patterns that `number/plan.rs` needs, so that an app need not
//! carry the whole library.

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs};

use phonenumber::metadata::{DATABASE, Descriptor};

fn squeezed(pattern: &str) -> String {
    pattern.replace(char::is_whitespace, "")
}

fn any_of<'a>(kinds: impl Iterator<Item = &'a Descriptor>) -> String {
    let patterns = BTreeSet::from_iter(kinds.map(|it| squeezed(it.national_number().as_str())));
    format!("^(?:{})$", Vec::from_iter(patterns).join("|"))
}

fn plan_of(code: u16) -> Option<String> {
    let regions = DATABASE.by_code(&code)?;
    let main = regions.iter().find(|it| it.is_main_country_for_code()).or(regions.first())?;
    let all = any_of(regions.iter().map(|it| it.descriptors().general()));
    let mobiles = any_of(regions.iter().filter_map(|it| it.descriptors().mobile()));
    let prefix = main.national_prefix_for_parsing().map(|it| squeezed(it.as_str()));
    let prefix = format!("^(?:{})", prefix.unwrap_or_default());
    let in_its_place = main.national_prefix_transform_rule().unwrap_or_default();
    Some(format!("Plan::new({code}, [{all:?}, {mobiles:?}, {prefix:?}], {in_its_place:?})"))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let plans = Vec::from_iter((1..1000).filter_map(plan_of));
    let table = format!("static PLANS: [Plan; {}] = [{}];", plans.len(), plans.join(",\n"));
    println!("cargo::rerun-if-changed=build.rs");
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("plans.rs"), table)?)
}
