mod decimal_commas;
mod slips;

use super::*;

/// Reads `text`, in which `@` stands for an invoice.
fn rows(text: &str, mark: Option<DecimalMark>) -> Result<Vec<Row>, Refusal> {
    read(
        &text.replace('@', INVOICE),
        "KES:2".parse().ok().as_ref(),
        Stated { mark, total: None },
        &Payees::default(),
    )
}

fn amounts(text: &str) -> Vec<Amount> {
    rows(text, None).expect(text).iter().map(|row| row.terms.amount).collect()
}

/// With `--decimal-mark point`.
fn amounts_with_points(text: &str) -> Vec<Amount> {
    rows(text, Some(DecimalMark::Point)).expect(text).iter().map(|row| row.terms.amount).collect()
}

/// For a file that reads two ways, and is refused for that alone.
fn amounts_once_settled(text: &str) -> Vec<Amount> {
    assert!(refusal(text).contains("is one number or two"), "{text}: {}", refusal(text));
    amounts_with_points(text)
}

fn refusal(text: &str) -> String {
    let refusal = rows(text, None).expect_err(text);
    let faults = refusal.rows().iter().map(|it| format!("; row {}: {}", it.row, it.message));
    faults.fold(refusal.to_string(), |all, fault| all + &fault)
}

const INVOICE: &str = "tally1qyncc42lqru0khfprw0fgfvpmvkfjvs2kpgpl4hxhr86rhrv0txxrnu2yd43h2d7a0ac4su8nzu3ya3dgdnypvuv6eyqknzk0pc35ar4e56mere47jnlsj2uek9zgs8rdd7h9605z6f2d66gxpcmevafnuvuhjsvuf6yx9w7jqvqapx2ln35y4vuuy564tl369rkzum68qdhjk6yc5g73nvl3l5vurjvrqdaqfktfhzmcj4k22wd5d045pa3h2qdv86uzaev8vtg68ps";

#[test]
fn a_file_is_read_however_a_spreadsheet_has_saved_it() {
    for text in [
        "invoice,amount (KES)\n@,1250.5\n@,25\n",
        "invoice,amount (KES),memo\n@,1250.50,101\n@,25,2027\n",
        "invoice;amount (KES);memo\n@;1250.50;101\n@;25;102\n",
        "Invoice;Amount KES\r\n@;1.250,50\r\n@;25,00",
        "sep=;\r\nINVOICE;amount_kes;\r\n@;1\u{a0}250,5;\r\n;;\r\n@;25;\r\n;;\r\n",
        "Wages, week 1\n\namount\tcurrency\tinvoice\n1'250.50\tKES\t@\n25\tkes\t@\n",
        "invoice,amount\r@,\"KES 1,250.50\"\r @ , 25.0000 KES \r",
        "invoice,amount (units)\n@,\"125,050\"\n@,2500\n",
        "name,invoice,amount in KES\nTotal,@,1250.50\nB,@,25\nTotal:,,\"1,275.50\"\n",
        "invoice,amount,currency\n@,1250.50,KES\n@,25,KES\nTotal,1275.50,\n",
        "invoice,amount\n@,KES 1250.50\n@,25 KES\nTotal,1275.50\n",
        "request,amount (KES)\n@?amount=125050,1250.5\n@?amount=2500,25\n",
    ] {
        assert_eq!(amounts(text), [125_050, 2500], "{text}");
    }
    assert_eq!(amounts("invoice;amount (KES)\n@;1,25,000"), [12_500_000]);
}

#[test]
fn a_row_keeps_its_name_its_memo_and_the_number_that_the_spreadsheet_shows() {
    let text = "Wages\r\n\r\nname,note,memo,invoice,amount (KES)\r\n\"Doe, J\",x,\"a\r\nb\",@,1\r\n\r\n,,,@,2";
    let rows = rows(text, None).unwrap();
    let read: Vec<_> = rows.iter().map(|it| (it.number, &*it.name, &*it.terms.memo)).collect();
    assert_eq!(read, [(4, "Doe, J", "a\nb"), (6, "", "")]);
}

#[test]
fn a_mark_that_may_part_thousands_is_never_guessed() {
    let text = "invoice;amount (KES)\n@;12,500";
    assert!(refusal(text).contains("row 2: \"12,500\": its mark may part"));
    let given = |mark| rows(text, Some(mark)).unwrap()[0].terms.amount;
    assert_eq!([DecimalMark::Point, DecimalMark::Comma].map(given), [1_250_000, 1250]);
    assert_eq!(amounts(&format!("{text}\n@;3.50")), [1_250_000, 350]);
}

#[test]
fn a_doubtful_file_is_refused_with_its_cause() {
    for (text, cause) in [
        ("", "names the columns"),
        ("@,25\ninvoice,amount (KES)\n@,25", "names the columns"),
        ("invoice,amount\n@,25", "must name its unit"),
        ("invoice,amount\n@,25 KES\n@,25", "row 3: an amount must name its unit"),
        ("request,net pay\n@?amount=9999,25", "no column \"amount\""),
        ("request,amount (KES)\n@?amount=9999,", "it has no amount"),
        ("request,amount (KES)\n@?amount=9999,25", "asks for 9999, not 2500"),
        ("invoice,amount (USD)\n@,25", "is KES, not USD"),
        ("invoice,amount (KES)\n@,25 USD", "two units"),
        ("invoice,amount,unit\n@,25,0 KES", "the currency's code"),
        ("invoice,amount (KES),amount (USD)\n@,25,1", "two columns"),
        ("invoice,amount (KES)\n", "from 1 to 65536 rows"),
        ("invoice,amount (KES)\n@,1,250", "more cells than the heading"),
        ("invoice,amount (KES),memo\n@,1,250.50,", "split its amount"),
        ("invoice,amount (KES),memo\n@,1250,50", "split its amount"),
        ("invoice,amount,name\n@,KES 12,500", "split its amount"),
        ("invoice,amount (KES),name\n@,1,\"Jo\n@,2,Al", "opens a quote"),
        ("invoice;amount (KES)\n@;1,50\n@;1.50", "in one way"),
        ("invoice,amount (KES)\n@,25.499999999", "up to 2 decimals"),
        ("invoice,amount (KES)\n@,n/a", "\"n/a\": an amount is a number"),
        ("invoice,amount (KES)\n@,1.2E+05", "written out in full"),
        ("invoice,amount (KES)\n@,5\n@,6\nTotal,12", "add up to 11.00 KES"),
        ("invoice,amount,unit\n@,5,KES\n@,6,units\nTotal,11", "row 4: an amount must name"),
        ("invoice,amount (KES)\n@,5\n,5", "row 3: it has no invoice"),
    ] {
        assert!(refusal(text).contains(cause), "{text}: {}", refusal(text));
    }
}

#[test]
fn every_faulty_row_is_named() {
    let text = "invoice,amount (KES)\n@,-5\n@,5\n@x,5\n@,(5)\n@,#REF!\n@,";
    let refusal = rows(text, None).unwrap_err();
    assert_eq!(refusal.rows().iter().map(|it| it.row).collect::<Vec<_>>(), [2, 4, 5, 6, 7]);
}

#[test]
fn a_row_above_the_heading_is_a_title_only_if_it_could_be_no_payment() {
    let below = "name,phone,amount (KES)\nZoe,0712345679,50\n";
    for above in [
        "Amina,0712345678,50",
        "Wages\nAmina,523456,KES 50",
        "Amina,2.54712E+11,50",
        "Otieno, Amina,0712345670,50",
        "Amina,0712345670 (safaricom line),50",
    ] {
        let refusal = numbers(&format!("{above}\n{below}")).unwrap_err().to_string();
        assert!(refusal.contains("Move the heading above all payments"), "{above}: {refusal}");
    }
    for title in [
        "Wages,week,42",
        "Tel,0712345678",
        "0712345678,,2027",
        "Payroll,2027-01-31,week 5",
        "Period,01/01/2027,31/01/2027",
        "Acme,PO Box 30197-00100,Nairobi",
    ] {
        assert_eq!(numbers(&format!("{title}\n{below}")).unwrap(), ["0712345679"], "{title}");
    }
}
