//! A country's way of writing numbers, from libphonenumber's tables. Only the operator needs those.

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
            for typed in [at_home, number.format().mode(Mode::International).to_string()] {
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
