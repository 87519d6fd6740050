//! Frames that only say how long the relay's next one may take.

use tallyfern_wire::codec;
use tallyfern_wire::limits::MAX_PHONE_FRAME_BYTES;
use tallyfern_wire::phone::{LONGEST_BUSY_MS, ToPhone};

use crate::timing::SOONEST_RETURN_MS;

const LONGEST_BYTES: usize = 6;

/// Each is cut to what an honest relay may say.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Notice {
    LongFrame { bytes: u64 },
    Busy { ms: u64 },
    ComeBack { ms: u64 },
}

impl Notice {
    pub fn read(frame: &[u8]) -> Option<Self> {
        Some(match (frame.len() <= LONGEST_BYTES).then(|| codec::decode(frame))?.ok()? {
            ToPhone::LongFrame(bytes) => {
                Self::LongFrame { bytes: u64::from(bytes).min(MAX_PHONE_FRAME_BYTES as u64) }
            }
            ToPhone::Busy(ms) => Self::Busy { ms: ms.min(LONGEST_BUSY_MS).into() },
            ToPhone::ComeBack(ms) => {
                Self::ComeBack { ms: ms.clamp(SOONEST_RETURN_MS, LONGEST_BUSY_MS).into() }
            }
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_can_neither_park_a_phone_nor_keep_it_dialling() {
        let read = |message| Notice::read(&codec::encode(&message));
        assert_eq!(read(ToPhone::Busy(u16::MAX)), Some(Notice::Busy { ms: 20_000 }));
        assert_eq!(read(ToPhone::ComeBack(u16::MAX)), Some(Notice::ComeBack { ms: 20_000 }));
        assert_eq!(read(ToPhone::ComeBack(0)), Some(Notice::ComeBack { ms: 1000 }));
        assert_eq!(read(ToPhone::Pong), None);
    }
}
