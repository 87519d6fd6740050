//! The crate's shape, read from its source.

use tallyfern_borrows::shape::{fields_of_callees, tangled};

use crate::fixtures::parts;
use crate::store::{Prefix, Stored};

#[test]
fn no_top_module_and_no_part_is_in_a_cycle_of_imports() {
    assert_eq!(tangled("src", "crate::"), [""; 0]);
    assert_eq!(tangled("src/parts", "crate::parts::"), [""; 0]);
}

#[test]
fn each_prefix_is_written_by_one_table() {
    let variants = include_str!("../../store/prefix.rs").split("= b'").skip(1);
    let mut declared = Vec::from_iter(variants.map(|rest| rest.as_bytes()[0] as char));
    let numbers = include_str!("../../store/prefix.rs").split("= 0x").skip(1);
    declared.extend(numbers.map(|rest| u8::from_str_radix(&rest[..2], 16).unwrap() as char));
    // These two are the driver's.
    let mut written = Vec::from([Prefix::Directory, Prefix::Reloads].map(|it| it as u8 as char));
    parts().visit_tables(&mut |table| {
        written.extend(table.prefixes().iter().map(|&it| it as u8 as char))
    });
    declared.sort();
    written.sort();
    assert_eq!(written, declared);
}

#[test]
fn no_handler_reaches_a_part_through_a_callees_field() {
    assert_eq!(fields_of_callees("src"), [""; 0]);
}
