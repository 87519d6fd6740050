#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    tallyfern_fuzz::decode(input);
});
