# An order counted a claim that a breach had undone

The simulator found it, in seeds 734008626 and 734012432 of fb8b2625. A trader's channel was breached in mid-claim, and her relay never got the preimage.
Her wallet counted the claim towards its order all the same, and declined the order's other payments. The judge called those refunds early.

| who breached | who was right | change |
| --- | --- | --- |
| The trader | The judge. Its payer had paid nothing, she had got nothing, and the first payment could still be refunded. | The wallet no longer counts a claim that her own breach ended and the relay denies. |
| Her relay | The wallet. The penalty gave her the money. Only the cheat says that the payer has not paid, and to believe it could have the order paid twice. | The judge accepts a decline behind such a claim. The chain must show that the penalty had paid her at least that much by then. |

A restored wallet cannot tell a denial from a verdict that the lost phone has taken, so it still counts the claim.
Tests: `flows::orders::breaches`. No cost.
