//! For tests: the rules of a crate's shape that the compiler does not check, read from its source.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// The code of a module and its children, without their tests and comments.
pub fn source(path: &Path) -> String {
    match fs::read_dir(path) {
        _ if path.file_stem().is_some_and(|it| it == "tests") => String::new(),
        Ok(entries) => entries.map(|it| source(&it.unwrap().path())).collect(),
        Err(_) => {
            let text = fs::read_to_string(path).unwrap();
            let lines = text.split("mod tests {").next().unwrap().split_inclusive('\n');
            lines.filter(|line| !line.trim_start().starts_with("//")).collect()
        }
    }
}

/// The modules in `folder` that are in a cycle of imports, or import one that is.
pub fn tangled(folder: &str, prefix: &str) -> Vec<String> {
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

/// The fields that a crate's handlers reach through a callee, as in `self.keep_books().books`.
pub fn fields_of_callees(src: &str) -> Vec<String> {
    let without_spaces =
        |path: &str| String::from_iter(source(&Path::new(src).join(path)).split_whitespace());
    let (table, code) = (without_spaces("borrows/table.rs"), without_spaces("handlers"));
    let names = table.split("handler!{").skip(1).filter_map(|entry| entry.split(':').next());
    let calls = Vec::from_iter(
        names.flat_map(|name| Vec::from_iter(code.split(&format!(".{name}().")).skip(1))),
    );
    assert!(calls.len() > 100);
    let field = |rest: &str| {
        let end = rest.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap();
        (!rest[end..].starts_with('(')).then(|| rest[..end].to_owned())
    };
    calls.into_iter().filter_map(field).collect()
}
