# Where the documents disagreed

An independent reading of the documents of 0.7.0 found sixteen contradictions, C1 to C16. Where one side was a promise, the promise stays.

| | Subject | How it is settled |
| --- | --- | --- |
| C1 | The HTTP balance lacked the purse | Fixed in the product ([4545](4545-the-http-balance-did-not-add-up.md)) |
| C2 | Every call is safe to repeat | Fixed in the product ([5411](5411-two-calls-could-not-be-repeated.md)). `POST accepted` has no key, and still refuses its repeat |
| C3 | A past day's figures never change | The promise stays. Some restores and slow clocks still break it, which are known issues |
| C4 | An invoice works for good | The promise stays. A payment in mid-move now waits ([5417](5417-a-payment-to-a-moving-payee-was-rejected.md)). A full bucket is a known issue |
| C5 | An id is never paid again | The promise stays, and a restored wallet refuses what it cannot prove. The rare ways that are left are known issues |
| C6 | An accepted ticket is paid whatever its buyer does | The promise stays. A reused hash no longer defeats a ticket ([6501](6501-whoever-knew-a-hash-could-take-its-place.md)), unless the relays cannot fund a second trunk |
| C7 | What the offline cap counts | The help was wrong |
| C8 | A withdrawal after a reorg | The older promise's wording was wrong. It ends as *elsewhere*, and is paid if its coins return |
| C9 | One dead replica is no excuse | The promise stays. A pair that loses a member still breaks it ([6800](6800-two-live-replicas-that-must-wait.md)) |
| C10 | A payee never closes over an unsettled claim | The known issue's wording was wrong |
| C11 | Towers never learn the funding output | Only wording. A tower knows that no spend has given the tag |
| C12 | A relay cannot steal | The promise stays, and the README says that it does not hold yet |
| C13 | What a bare amount means | The operator's help was wrong. The manual now says that the bindings' `parse` differs |
| C14 | `remove` waits for 30 days or 60 | Both are true: 30 for an abandoned relay, and 60 for a retired one |
| C15 | What *refunded* means | The manual lacked the early causes |
| C16 | `cancel` of a sale in notes | The help and the manual now say that it only withholds the sale |
