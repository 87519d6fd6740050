//! A payment request, or an heir's code, as a QR code.

use qrcode::render::unicode::Dense1x2;
use qrcode::{Color, EcLevel, QrCode};
use tallyfern_wire::request::PaymentRequest;

use crate::Heir;

/// The blank border that scanners need.
const QUIET_MODULES: usize = 4;
const MODULE_PIXELS: usize = 8;
/// Scanners want dark on light, whatever the terminal's own colours are.
const BLACK_ON_WHITE: &str = "\x1b[38;5;16;48;5;231m";
const OWN_COLOURS: &str = "\x1b[0m";

pub struct Qr(QrCode);

impl Qr {
    pub fn new(request: &PaymentRequest) -> Self {
        Self::of_text(&request.to_upper_uri())
    }

    pub fn of_heir(heir: Heir) -> Self {
        Self::of_code(&heir)
    }

    /// For a bech32 code, such as a ticket. Upper case takes fewer modules.
    pub fn of_code(code: &impl ToString) -> Self {
        Self::of_text(&code.to_string().to_ascii_uppercase())
    }

    fn of_text(text: &str) -> Self {
        Self(
            QrCode::with_error_correction_level(text, EcLevel::M)
                .or_else(|_| QrCode::with_error_correction_level(text, EcLevel::L))
                .expect("the longest code fits"),
        )
    }

    /// Two rows of modules to a line.
    pub fn for_terminal(&self) -> String {
        let picture = self.0.render::<Dense1x2>().build();
        let lines = picture.lines().map(|line| format!("{BLACK_ON_WHITE}{line}{OWN_COLOURS}"));
        lines.collect::<Vec<_>>().join("\n")
    }

    pub fn to_png(&self) -> Vec<u8> {
        let side = (self.0.width() + 2 * QUIET_MODULES) * MODULE_PIXELS;
        let module = |pixel: usize| {
            (pixel / MODULE_PIXELS).checked_sub(QUIET_MODULES).filter(|&at| at < self.0.width())
        };
        let shade = |at: usize| match module(at % side).zip(module(at / side)) {
            Some(place) if self.0[place] == Color::Dark => 0,
            _ => u8::MAX,
        };
        let (pixels, mut png): (Vec<u8>, _) = ((0..side * side).map(shade).collect(), Vec::new());
        png::Encoder::new(&mut png, side as u32, side as u32)
            .write_header()
            .and_then(|mut writer| writer.write_image_data(&pixels))
            .expect("the pixels fill the picture");
        png
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use tallyfern_wire::limits::{MAX_AMOUNT, MAX_MEMO_BYTES};

    use super::*;
    use crate::phone::tests::Rig;

    fn requests() -> [PaymentRequest; 3] {
        let invoice = Rig::new().phone.wallet().invoice();
        let longest = (Some(MAX_AMOUNT), "é".repeat(MAX_MEMO_BYTES / 2));
        [(None, String::new()), (Some(2500), "Tea & buns".into()), longest]
            .map(|(amount, memo)| PaymentRequest::new(invoice.clone(), amount, memo).unwrap())
    }

    fn scan(side: usize, shade: impl FnMut(usize, usize) -> u8) -> PaymentRequest {
        let mut image = rqrr::PreparedImage::prepare_from_greyscale(side, side, shade);
        image.detect_grids()[0].decode().unwrap().1.parse().unwrap()
    }

    #[test]
    fn the_image_scans() {
        for request in requests() {
            let png = Cursor::new(Qr::new(&request).to_png());
            let mut reader = png::Decoder::new(png).read_info().unwrap();
            let mut pixels = vec![0; reader.output_buffer_size().unwrap()];
            let side = reader.next_frame(&mut pixels).unwrap().width as usize;
            assert_eq!(scan(side, |x, y| pixels[y * side + x]), request);
        }
    }

    #[test]
    fn the_terminals_picture_scans() {
        for request in requests() {
            let text = Qr::new(&request).for_terminal();
            let text = text.replace(BLACK_ON_WHITE, "").replace(OWN_COLOURS, "");
            let rows: Vec<Vec<char>> = text.lines().map(|line| line.chars().collect()).collect();
            let shade = |x: usize, y: usize| match (rows[y / 8][x / 4], y % 8 < 4) {
                ('█', _) | ('▀', true) | ('▄', false) => 0,
                _ => u8::MAX,
            };
            assert_eq!(scan(4 * rows[0].len(), shade), request);
        }
    }
}
