//! The crate's shape, read from its source.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use crate::fixtures::parts;
use crate::store::Stored;

/// The code of a module and its children, without their tests.
fn source(path: &Path) -> String {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|it| it == "tests") => String::new(),
        Ok(entries) => entries.map(|it| source(&it.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap().split("mod tests {").next().unwrap().into(),
    }
}

/// The modules in `folder` that are in a cycle of imports, or import one that is.
fn tangled(folder: &str, prefix: &str) -> Vec<String> {
    let mut imports = BTreeMap::<String, BTreeSet<String>>::new();
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let first_word = |rest: &str| rest.split([':', ';']).next().unwrap().to_owned();
        let used = Vec::from_iter(source(&path).split(prefix).skip(1).map(first_word));
        imports
            .entry(module.clone())
            .or_default()
            .extend(used.into_iter().filter(|it| *it != module));
    }
    assert!(imports.values().flatten().any(|it| imports.contains_key(it)));
    while let Some(leaf) =
        imports.iter().find(|(_, used)| used.iter().all(|it| !imports.contains_key(it)))
    {
        imports.remove(&leaf.0.clone());
    }
    imports.into_keys().collect()
}

#[test]
fn no_top_module_and_no_part_is_in_a_cycle_of_imports() {
    assert_eq!(tangled("src", "crate::"), [""; 0]);
    assert_eq!(tangled("src/parts", "crate::parts::"), [""; 0]);
}

#[test]
fn each_prefix_is_written_by_one_table() {
    let variants = include_str!("../../store/prefix.rs").split("= b'").skip(1);
    let mut declared = Vec::from_iter(variants.map(|rest| rest.as_bytes()[0] as char));
    let mut written = Vec::new();
    parts().visit_tables(&mut |table| written.push(table.prefix() as u8 as char));
    declared.sort();
    written.sort();
    assert_eq!(written, declared);
}

#[test]
fn no_handler_reaches_a_part_through_a_callees_field() {
    let code = String::from_iter(source(Path::new("src/handlers")).split_whitespace());
    let calls = Vec::from_iter(code.split("ing().").skip(1));
    assert!(calls.len() > 100);
    for rest in calls {
        let end = rest.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap();
        assert!(rest[end..].starts_with('('), "`{}` is a callee's field", &rest[..end]);
    }
}
