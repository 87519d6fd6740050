//! A country's way of writing numbers, from libphonenumber's tables.

use anyhow::Context;
use phonenumber::metadata::DATABASE;
use phonenumber::{Metadata, Mode};
use tallyfern_wire::number::{Dialling, Number};

use crate::BookError;
use crate::book::invalid;

/// `country` is a code of ISO 3166, such as KE.
pub fn dialling_of(country: &str) -> anyhow::Result<Dialling> {
    let known = DATABASE.by_id(&country.trim().to_ascii_uppercase());
    known.and_then(of_mobiles).context("a country has two letters, such as KE, and mobile numbers")
}

/// Phones know only their own country's rules, so the book must hold each number in one spelling:
/// the one that libphonenumber gives it. A till's has no other.
pub(crate) fn check_written_plainly(number: Number) -> Result<(), BookError> {
    let text = number.to_string();
    if !text.starts_with('+') {
        return Ok(());
    }
    let read = phonenumber::parse(None, &text).or(Err(invalid("no country has such a number")))?;
    match read.format().mode(Mode::E164).to_string() {
        // The library can take a number's own first digit for a trunk prefix.
        plain if plain == text || !read.is_valid() => Ok(()),
        plain => Err(invalid(format!("if you mean {plain}, write it so"))),
    }
}

fn of_mobiles(country: &Metadata) -> Option<Dialling> {
    let lengths = country.descriptors().mobile()?.possible_length().iter();
    let lengths = Vec::from_iter(lengths.filter_map(|&it| u8::try_from(it).ok()));
    let trunk_prefix = country.national_prefix().unwrap_or_default();
    (!lengths.is_empty()).then(|| Dialling::new(country.country_code(), trunk_prefix, lengths))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tokelau's numbers, with their code, are as short as a till's.
    #[test]
    fn each_countrys_example_is_read_as_libphonenumber_writes_it_or_is_refused() {
        let mut refused = Vec::new();
        for country in DATABASE.iter().filter(|it| it.id().len() == 2) {
            let Some(example) = country.descriptors().mobile().and_then(|it| it.example()) else {
                continue;
            };
            let whole = format!("+{}{example}", country.country_code());
            let (number, own) = (phonenumber::parse(None, &whole).unwrap(), of_mobiles(country));
            let at_home = format!("{}{example}", country.national_prefix().unwrap_or_default());
            let [local, abroad] = [Mode::National, Mode::International]
                .map(|it| number.format().mode(it).to_string());
            let in_a_spreadsheet = at_home.trim_start_matches('0').into();
            // So few digits are a till's, or keep the reading under which books have them.
            let is_long = |it: &String| it.matches(|it: char| it.is_ascii_digit()).count() > 7;
            let others = [local, in_a_spreadsheet, whole[1..].into()].into_iter().filter(is_long);
            for typed in [at_home, abroad].into_iter().chain(others) {
                match own.as_ref().unwrap().read(&typed) {
                    Ok(read) => {
                        assert_eq!(read.to_string(), whole, "{typed}");
                        check_written_plainly(read).unwrap();
                    }
                    Err(_) => refused.push(country.id()),
                }
            }
        }
        refused.sort_unstable();
        refused.dedup();
        assert_eq!(refused, ["TK"]);
    }

    #[test]
    fn a_till_is_taken_in_each_country() {
        for dialling in DATABASE.iter().filter_map(of_mobiles) {
            for till in ["52345", "523456", "5234567"] {
                let read = dialling.read(till).unwrap();
                assert!(read.to_string().ends_with(till), "{read}");
                check_written_plainly(read).unwrap();
            }
        }
    }

    #[test]
    fn a_sound_number_is_read_in_each_local_form() {
        for (country, typed, whole) in [
            ("CI", "701234567", "+2250701234567"),
            ("AR", "011 15-2345-6789", "+5491123456789"),
            ("BR", "0 21 11 96123-4567", "+5511961234567"),
            ("ID", "628123456789", "+628123456789"),
            ("ZA", "52345", "52345"),
            ("KE", "０７１２－３４５６７８", "+254712345678"),
        ] {
            assert_eq!(dialling_of(country).unwrap().read(typed).unwrap().to_string(), whole);
        }
        // A digit is missing, and no number of Senegal starts with 0.
        assert!(dialling_of("SN").unwrap().read("77123456").is_err());
    }

    #[test]
    fn another_countrys_number_with_its_trunk_prefix_is_not_stored() {
        let check = |it| check_written_plainly(dialling_of("KE").unwrap().read(it).unwrap());
        for (typed, plain) in
            [("+256 0772 123456", "+256772123456"), ("0044 07400 123456", "+447400123456")]
        {
            assert!(check(typed).unwrap_err().to_string().contains(plain));
            check(plain).unwrap();
        }
        assert!(check("+999 12345678").is_err() && check("523456").is_ok());
        check("+78121234567").unwrap();
    }
}
