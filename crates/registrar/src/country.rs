//! A country's way of writing numbers, from libphonenumber's tables. Only the operator needs those.

use anyhow::Context;
use phonenumber::Metadata;
use phonenumber::metadata::DATABASE;
use tallyfern_wire::number::Dialling;

/// `country` is a code of ISO 3166, such as KE.
pub fn dialling_of(country: &str) -> anyhow::Result<Dialling> {
    let known = DATABASE.by_id(&country.trim().to_ascii_uppercase());
    known.and_then(of_mobiles).context("a country has two letters, such as KE, and mobile numbers")
}

fn of_mobiles(country: &Metadata) -> Option<Dialling> {
    let lengths = country.descriptors().mobile()?.possible_length().iter();
    let lengths = Vec::from_iter(lengths.filter_map(|&it| u8::try_from(it).ok()));
    let trunk_prefix = country.national_prefix().unwrap_or_default();
    (!lengths.is_empty()).then(|| Dialling::new(country.country_code(), trunk_prefix, lengths))
}

#[cfg(test)]
mod tests {
    use phonenumber::Mode;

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
                    Ok(read) => assert_eq!(read.to_string(), whole, "{typed}"),
                    Err(_) => refused.push(country.id()),
                }
            }
        }
        refused.sort_unstable();
        refused.dedup();
        assert_eq!(refused, ["TK"]);
    }
}
