# Keeping phones from the towers was not kept

In a full-size run that collapsed, phones that got no height through their relay dialled the towers themselves. So a phone whose relay had said `Busy` was made to ask through that relay only.
In the simulator it then dialled no tower for 40 s, and was paid once the relay had time.

It was never committed, for two reasons. Cutting phones off from the towers in that run changed nothing: it was their dials to the chain that kept it down.
And a phone that has no height for long reads the chain (`read_chain_if_unheard`), so this rule would probably have sent more phones there. That was read from the code, and not measured.

Such a rule is safe only together with a limit on dials to the chain.
