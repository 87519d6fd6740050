//! Names and numbers, as people write them.

use tallyfern_registrar::dialling_of;
use tallyfern_wire::name::Name;

fn read(country: &str, typed: &str) -> Option<String> {
    dialling_of(country).unwrap().read(typed).ok().map(|it| it.to_string())
}

#[test]
#[should_panic = "these names do not fit"]
fn a_name_fits_whatever_its_case_accents_and_punctuation() {
    let mut names = vec![
        ("Ayşe Yılmaz", "AYŞE YILMAZ"),
        ("Đặng Văn Đức", "DANG VAN DUC"),
        ("أحمد إبراهيم", "احمد ابراهيم"),
        ("Zoe Ng'ang'a", "Zoe Ng‘ang‘a"),
        ("J.K. Traders", "JK Traders"),
    ];
    names.retain(|(own, given)| !own.parse::<Name>().unwrap().fits(given));
    assert!(names.is_empty(), "these names do not fit: {names:?}");
}

#[test]
#[should_panic = "these numbers are not read"]
fn a_sound_number_is_read_in_each_local_form() {
    let mut numbers = vec![
        ("CI", "701234567", "+2250701234567"),
        ("AR", "011 15-2345-6789", "+5491123456789"),
        ("ID", "628123456789", "+628123456789"),
        ("ZA", "52345", "52345"),
        ("KE", "０７１２－３４５６７８", "+254712345678"),
    ];
    numbers.retain(|&(country, typed, whole)| read(country, typed).as_deref() != Some(whole));
    assert!(numbers.is_empty(), "these numbers are not read: {numbers:?}");
}

#[test]
#[should_panic = "it is read as another number"]
fn a_zero_that_belongs_to_a_number_is_not_dropped() {
    let number = read("KE", "+39 (0)6 1234 5678");
    let is_right = number.as_deref().is_none_or(|it| it == "+390612345678");
    assert!(is_right, "it is read as another number: {number:?}");
}
