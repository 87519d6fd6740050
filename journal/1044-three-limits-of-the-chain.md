# Three known bugs of the chain that stay

From the list of known bugs. No fix was built for any, for these reasons.

| Bug | Weighed | Why not |
| --- | --- | --- |
| [A feigned flood](642-feigned-flood.md) | Counting replaced and refused rivals in the quote | It would mend only the test's order of offers. `no_quote_can_tell_a_feigned_flood` now shows the rival coming after the quote, with the same effect. A quote that is too low loses claims, and one that is too high only fees |
| [A little padding](921-a-phone-reads-no-padding.md) in many spends | Less slack for a spend of holds, or one budget for a whole answer | A phone's own sweep could then come in part, and not be offered again after a reorg. A look would still grow with each hold. The tip has to come apart from the outputs |
| [The faucet](922-a-key-for-the-faucet.md) | Large grants only when signed; a limit for each source | The first refuses honest wallets always what a stranger can deny them now. The second refuses phones that share an address, and a restart forgets it |
