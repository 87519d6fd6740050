//! The name that a wallet goes by, and the operator's certificate for it.

use std::fmt;
use std::str::FromStr;

use bitcoin::bech32::{self, Bech32m, Hrp};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;
use unicode_security::general_security_profile::IdentifierType;
use unicode_security::{GeneralSecurityProfile, MixedScript, skeleton};

use crate::codec;
use crate::crypto::{SignKey, Signature, VerifyKey, digest};
use crate::directory::Directory;
use crate::sale::Moment;
use crate::spelling::{APOSTROPHES, is_spelling_of};
use crate::text::find_code;

const MAX_NAME_LETTERS: usize = 64;
/// A letter of Bengali or Amharic takes three.
pub const MAX_NAME_BYTES: usize = 128;
/// In a payment, which relays keep.
pub(crate) const MAX_SHORT_NAME_BYTES: usize = 64;
const PUNCTUATION: &str = ".,'&-/#";
/// Persian and the scripts of India need them within words.
const JOINERS: [char; 2] = ['\u{200c}', '\u{200d}'];
/// Unicode counts these among variant forms, and Thai and Lao cannot do without them.
const SARA_AM: [char; 2] = ['\u{e33}', '\u{eb3}'];
/// A higher pile would cover the line above.
const MAX_MARKS_IN_A_ROW: usize = 4;
const CERTIFICATE_PREFIX: &str = "tallyname";
const CERTIFICATE_VERSION: u8 = 1;

/// Safe to show as it is, in a terminal or a spreadsheet: it has nothing invisible, nothing that
/// could pass for the wallet's own quotes or ticks, and no word that mixes alphabets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("a name has 1 to {MAX_NAME_LETTERS} characters, and {MAX_NAME_BYTES} bytes at most")]
    Length,
    #[error("a name starts with a letter or a digit, and has single spaces between its words")]
    Shape,
    #[error(
        "a name has only letters, digits, spaces and {PUNCTUATION} and this one has U+{:04X}",
        u32::from(*.0)
    )]
    Character(char),
    #[error("no word of a name may mix alphabets, as it could pass for another name")]
    MixedScripts,
    #[error("this is not a whole certificate: they start with {CERTIFICATE_PREFIX}1")]
    NotACertificate,
    #[error("the certificate is for another name, wallet or network")]
    Foreign,
    #[error("the certificate has expired, or the operator has withdrawn its key")]
    Expired,
    #[error("the certificate is signed by a key that this wallet has yet to learn of: sync first")]
    UnknownSigner,
}

fn is_letter_or_mark(character: char) -> bool {
    use IdentifierType::{Default_Ignorable, Deprecated, Not_Character, Not_NFKC, Not_XID};
    let is_odd = matches!(
        character.identifier_type(),
        None | Some(Not_Character | Deprecated | Default_Ignorable | Not_NFKC | Not_XID)
    );
    let looks_like = String::from_iter(skeleton(character.encode_utf8(&mut [0; 4])));
    let apes_a_sign = looks_like.contains("''") || looks_like.contains(['(', ')']);
    (character.is_alphanumeric() || is_combining_mark(character))
        && (!is_odd || SARA_AM.contains(&character))
        && !apes_a_sign
}

fn check_word(word: &str) -> Result<(), NameError> {
    let (mut last, mut marks) = (' ', 0);
    for character in word.chars() {
        marks = if is_combining_mark(character) { marks + 1 } else { 0 };
        let joins = JOINERS.contains(&character) && ('\u{600}'..='\u{dff}').contains(&last);
        let is_allowed = joins || PUNCTUATION.contains(character) || is_letter_or_mark(character);
        if !is_allowed || marks > MAX_MARKS_IN_A_ROW {
            return Err(NameError::Character(character));
        }
        last = character;
    }
    let mut parts = word.split(|it| PUNCTUATION.contains(it));
    if parts.all(|part| part.is_single_script()) { Ok(()) } else { Err(NameError::MixedScripts) }
}

impl Name {
    /// Whether `given` names the same party: letter case, accents, punctuation and the order of the
    /// words may differ. It may leave words out, such as a middle name, if two remain.
    pub fn fits(&self, given: &str) -> bool {
        is_spelling_of(&self.0, given)
    }

    /// As many of its words as a payment has room for.
    pub fn shortened(&self) -> Self {
        let mut text = self.0.as_str();
        while text.len() > MAX_SHORT_NAME_BYTES {
            let but_a_letter = || text.strip_suffix(|_| true).unwrap_or_default();
            text = text.rsplit_once(' ').map_or_else(but_a_letter, |it| it.0);
        }
        Self(text.into())
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        if !(1..=MAX_NAME_BYTES).contains(&text.len()) || text.chars().count() > MAX_NAME_LETTERS {
            return Err(NameError::Length);
        }
        text.split(' ').try_for_each(check_word)?;
        let starts_well =
            text.starts_with(|it: char| it.is_alphanumeric() && !is_combining_mark(it));
        let is_sound = starts_well && !text.split(' ').any(str::is_empty);
        is_sound.then_some(Self(text)).ok_or(NameError::Shape)
    }
}

/// As a person types it: spare spaces go, and accents and apostrophes take one form.
impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let words = Vec::from_iter(text.split([' ', '፡']).filter(|word| !word.is_empty()));
        String::from_iter(words.join(" ").replace(APOSTROPHES, "'").nfc()).try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The operator's word that a wallet has the right to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// Its key's place among [`Directory::signers`], so that it outlasts that key's replacement.
    signer: u8,
    until: Moment,
    signature: Signature,
}

impl Certificate {
    /// `None` unless `key` signs the directory.
    pub fn new(
        directory: &Directory,
        key: &SignKey,
        (wallet, name): (&VerifyKey, &Name),
        until: Moment,
    ) -> Option<Self> {
        let signer = directory.rotations.successors.len().try_into().ok()?;
        let signature = key.sign(Self::digest(directory, (wallet, name), until));
        (directory.signer() == key.public()).then_some(Self { signer, until, signature })
    }

    fn digest(directory: &Directory, holder: (&VerifyKey, &Name), until: Moment) -> [u8; 32] {
        digest("name", &[&codec::encode(&(directory.authority, holder, until))])
    }

    pub fn until(&self) -> Moment {
        self.until
    }

    /// `holder` is a wallet's identity key, and its name.
    pub fn check(
        &self,
        directory: &Directory,
        holder: (&VerifyKey, &Name),
        now: Moment,
    ) -> Result<(), NameError> {
        let key = directory.signers().nth(self.signer.into()).ok_or(NameError::UnknownSigner)?;
        if !key.verifies(Self::digest(directory, holder, self.until), &self.signature) {
            return Err(NameError::Foreign);
        }
        let stands = now <= self.until && self.signer >= directory.rotations.void_certifiers;
        if stands { Ok(()) } else { Err(NameError::Expired) }
    }
}

impl fmt::Display for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = codec::encode_versioned(CERTIFICATE_VERSION, self);
        bech32::encode_to_fmt::<Bech32m, _>(f, Hrp::parse_unchecked(CERTIFICATE_PREFIX), &bytes)
            .map_err(|_| fmt::Error)
    }
}

/// Takes either letter case, and ignores spaces, line breaks and the text round it.
impl FromStr for Certificate {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        let read = || {
            (text.len() <= crate::invoice::MAX_TEXT_BYTES).then_some(())?;
            let pasted = find_code(text, &format!("{CERTIFICATE_PREFIX}1")).ok()?;
            codec::decode_versioned(CERTIFICATE_VERSION, &bech32::decode(&pasted.code).ok()?.1).ok()
        };
        read().ok_or(NameError::NotACertificate)
    }
}

/// What a wallet says of itself in its invoices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub name: Name,
    pub certificate: Option<Certificate>,
}

/// Another wallet's name, as this one has judged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownName {
    pub name: Name,
    pub is_certified: bool,
}

impl Card {
    /// `wallet` is the identity key of whoever shows the card.
    pub fn judge(&self, directory: &Directory, wallet: &VerifyKey, now: Moment) -> KnownName {
        let holds = |it: Certificate| it.check(directory, (wallet, &self.name), now).is_ok();
        KnownName { name: self.name.clone(), is_certified: self.certificate.is_some_and(holds) }
    }
}

impl fmt::Display for KnownName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\" ({}certified)", self.name, if self.is_certified { "" } else { "not " })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Secret;
    use crate::invoice::tests::directory;
    use crate::rotation::Successor;

    #[test]
    fn names_of_many_languages_are_taken() {
        for text in [
            "Ng'ombe & Sons, Stall #12",
            "Ọ̀ṣun Ɗanɓaure",
            "Phở Hà Nội",
            "शर्मा चाय स्टॉल",
            "ශ්\u{200d}රී",
            "نان\u{200c}وایی",
            "ร้านน้ำชา",
            "ቡና ቤት",
            "ߒߞߏ",
            "お茶の店",
            "Чай 24",
        ] {
            assert_eq!(text.parse::<Name>().err(), None, "{text}");
        }
        // Books and certificates have such names, so they keep their spelling.
        assert_eq!("ʻAna Oʻktam".parse::<Name>().unwrap().to_string(), "ʻAna Oʻktam");
        assert_eq!(" Cafe\u{301}  d’Or ".parse::<Name>().unwrap().to_string(), "Café d'Or");
    }

    #[test]
    fn a_long_name_is_taken_and_a_payment_has_its_first_words() {
        let shortened = |text: &str| text.parse::<Name>().unwrap().shortened().to_string();
        assert_eq!(shortened("মোহাম্মদ আব্দুর রহমান চৌধুরী"), "মোহাম্মদ আব্দুর রহমান");
        assert_eq!(shortened(&"በ".repeat(42)), "በ".repeat(21));
        assert_eq!(shortened(&"x".repeat(64)), "x".repeat(64));
    }

    #[test]
    fn a_name_fits_as_a_payroll_writes_it_and_not_by_one_word() {
        let name: Name = "Zoë Wanjiru Ng'ang'a".parse().unwrap();
        for given in ["ZOE WANJIRU NGANGA", "Ng’ang’a, Zoe", " zoë\u{a0}wanjiru "] {
            assert!(name.fits(given), "{given}");
        }
        for given in ["", "Zoe", "Zoe Zoe", "Zoe Otieno", "Zoe Wanjiru Nganga Junior", "Z Nganga"] {
            assert!(!name.fits(given), "{given}");
        }
    }

    #[test]
    fn a_name_that_could_mislead_a_reader_or_a_program_is_refused() {
        let error = |text: &str| text.parse::<Name>().unwrap_err();
        let unseen = "\n\t\x1b\u{9b}\u{a0}\u{ad}\u{34f}\u{200b}\u{200d}\u{202e}\u{3164}\u{fe0f}";
        for stray in unseen.chars().chain("\"ʺˮ”()✓✅<;=Ａ𝐚\u{20dd}".chars()) {
            assert_eq!(error(&format!("Tea{stray}x")), NameError::Character(stray));
        }
        assert_eq!(error("Te\u{430}"), NameError::MixedScripts);
        assert_eq!(error(&format!("x{}", "\u{301}".repeat(5))), NameError::Character('\u{301}'));
        assert_eq!(error("-2"), NameError::Shape);
        assert_eq!([error(" "), error(&"x".repeat(65))], [NameError::Length, NameError::Length]);
        assert_eq!(error(&"በ".repeat(43)), NameError::Length);
        assert!(codec::decode::<Name>(&codec::encode("a\x1b")).is_err());
    }

    #[test]
    fn a_certificate_holds_for_one_name_and_wallet_and_outlasts_its_key() {
        let [first, second, wallet] = [1, 2, 3].map(|it| Secret([it; 32]).identity_key());
        let old = Directory { authority: first.public(), ..directory(0) };
        let mut new = old.clone();
        new.rotations.successors.push(Successor::new(&old.authority, &first, second.public()));
        let (name, other): (Name, Name) = ("Tea".parse().unwrap(), "Teas".parse().unwrap());
        let (holder, [now, later]) = ((&wallet.public(), &name), [1000, 2000].map(Moment::of_ms));
        let certificate = Certificate::new(&old, &first, holder, now).unwrap();
        assert_eq!(format!("Here: {certificate}.").to_uppercase().parse(), Ok(certificate));

        assert_eq!(certificate.check(&new, holder, now), Ok(()));
        assert_eq!(certificate.check(&new, holder, later), Err(NameError::Expired));
        assert_eq!(certificate.check(&new, (holder.0, &other), now), Err(NameError::Foreign));
        assert_eq!(certificate.check(&new, (&first.public(), &name), now), Err(NameError::Foreign));
        assert_eq!(Certificate::new(&new, &first, holder, now), None);
        let newer = Certificate::new(&new, &second, holder, now).unwrap();
        assert_eq!(newer.check(&old, holder, now), Err(NameError::UnknownSigner));
        new.rotations.void_certifiers = 1;
        assert_eq!(
            [certificate, newer].map(|it| it.check(&new, holder, now).is_ok()),
            [false, true]
        );
    }
}
