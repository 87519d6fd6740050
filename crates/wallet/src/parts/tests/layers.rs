//! The crate's shape, read from its source.

use tallyfern_borrows::shape::{fields_of_callees, source, tangled};

#[test]
fn no_top_module_and_no_part_is_in_a_cycle_of_imports() {
    assert_eq!(tangled("src", "crate::"), [""; 0]);
    assert_eq!(tangled("src/parts", "crate::parts::"), [""; 0]);
    assert_eq!(tangled("src/records", "crate::records::"), [""; 0]);
}

/// An import such as `crate::Wallet` would hide a cycle from the test above.
#[test]
fn only_the_driver_imports_from_the_crates_root() {
    for entry in std::fs::read_dir("src").unwrap() {
        let path = entry.unwrap().path();
        if !path.ends_with("phone") && !path.ends_with("vectors") {
            for rest in source(&path).split("use crate::").skip(1) {
                assert!(rest.starts_with(char::is_lowercase), "{}", path.display());
            }
        }
    }
}

#[test]
fn no_handler_reaches_a_part_through_a_callees_field() {
    assert_eq!(fields_of_callees("src"), [""; 0]);
}
