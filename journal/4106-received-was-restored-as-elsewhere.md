# A received payment was restored as *elsewhere*

The property test `last_words::losses` found it. A claim's receipt proves only the states up to its own, and the phone renewed it only while the payment was pending. With pages stalled, any later update lost the proof.
The phone now leaves a last receipt as it shows *received*. It holds in any state and channel.
**Cost.** 42 bytes and one receipt at the relay for each received payment, in a flight that goes anyway.
