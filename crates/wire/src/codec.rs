//! The one binary encoding (postcard), for the wire and, behind a version byte, for disks.

use serde::{Serialize, de::DeserializeOwned};

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum DecodeError {
    #[error("malformed data: {0}")]
    Malformed(postcard::Error),
    #[error("{0} unexpected bytes after the data")]
    Trailing(usize),
    #[error("more than {0} messages in one frame")]
    TooMany(usize),
    #[error("a piece of the data is missing")]
    MissingPiece,
    #[error("stored data has format version {found}, and this release reads version {supported}")]
    Version { found: u8, supported: u8 },
}

// Not `#[from]`: the message has the cause, and a chain of sources would print it again.
impl From<postcard::Error> for DecodeError {
    fn from(cause: postcard::Error) -> Self {
        Self::Malformed(cause)
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append(value, Vec::with_capacity(256))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    whole(postcard::take_from_bytes(bytes)?)
}

fn whole<T>(taken: (T, &[u8])) -> Result<T, DecodeError> {
    match taken {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// Whatever follows the value is skipped: padding, or the fields of a later release.
pub fn decode_padded<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?.0)
}

pub fn encode_versioned<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.push(version);
    append(value, bytes)
}

pub fn decode_versioned<T: DeserializeOwned>(
    supported: u8,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    whole(take_versioned(supported, bytes)?)
}

/// The value, and the bytes that follow it.
pub fn take_versioned<T: DeserializeOwned>(
    supported: u8,
    bytes: &[u8],
) -> Result<(T, &[u8]), DecodeError> {
    match bytes.split_first() {
        Some((&found, rest)) if found == supported => Ok(postcard::take_from_bytes(rest)?),
        Some((&found, _)) => Err(DecodeError::Version { found, supported }),
        None => Err(postcard::Error::DeserializeUnexpectedEnd.into()),
    }
}

pub fn append<T: Serialize + ?Sized>(value: &T, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("our types have known lengths")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailing_bytes_and_unknown_versions_are_refused() {
        assert_eq!(decode::<u8>(&[1, 2]), Err(DecodeError::Trailing(1)));
        let stored = encode_versioned(2, &7u32);
        assert_eq!(decode_versioned::<u32>(2, &stored), Ok(7));
        let refusal = DecodeError::Version { found: 2, supported: 1 };
        assert_eq!(decode_versioned::<u32>(1, &stored), Err(refusal));
    }
}
