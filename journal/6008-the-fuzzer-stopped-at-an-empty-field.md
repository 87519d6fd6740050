# The fuzzer stopped at an empty field

A run of `decoders` with coverage found it within seconds. A new message between peers holds `Ok(())`, and the fuzzer's forge panicked at a type with no bytes. The product was not at fault.

**Fix.** The forge knows that type. **Test.** `the_fuzzer_can_invent_a_peers_message_with_an_empty_field`.
