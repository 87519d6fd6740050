//! A file with a slip in it pays what was meant, or nothing.

use super::*;

fn paid(text: &str, currency: &str, total: Option<Amount>) -> Option<Vec<Amount>> {
    let (text, stated) = (text.replace('@', INVOICE), Stated { mark: None, total });
    let rows = read(&text, currency.parse().ok().as_ref(), stated, &Payees::default()).ok()?;
    Some(rows.iter().map(|it| it.terms.amount).collect())
}

#[test]
fn a_slip_is_refused_with_its_row_and_cause() {
    let (split, pushed) = ("a delimiter may have split", "a delimiter in a cell");
    for (text, row, cause) in [
        ("name,invoice,amount (KES),notes\nA,@,1,250.50", 2, split),
        ("invoice,amount (KES),maelezo\n@,12,50\n@,9,75", 3, split),
        ("invoice,amount (KES),memo\n@,12,50 Ksh", 2, split),
        ("invoice,amount (KES),memo\n@,1,250/=", 2, split),
        ("invoice,amount (KES),memo\n@,1,250 shillings", 2, split),
        ("invoice,amount (KES),memo\n@,1,333.333", 2, split),
        ("invoice,amount (KES),memo\n@,1,25O", 2, split),
        ("invoice,amount (KES),memo\n@,1,250 (advance)", 2, split),
        ("invoice,amount (KES),hours\n@,9000,160\n@,1,250", 3, split),
        ("invoice,amount (KES),days\n@,900,5\n@,1250,50", 3, split),
        ("invoice,amount (KES),days\n@,900,5\n@,1250,25,", 3, split),
        ("invoice,amount (KES),days,notes\n@,1,25,000", 2, split),
        ("invoice;amount (KES);notes\n@;12;50", 2, split),
        ("amount (KES),notes,invoice\n1,250.50,@", 2, split),
        ("invoice,amount (KES),x\n@,1,250.50\n@,2,300.00\nTotal,3,550.50", 3, split),
        ("invoice,name,hours,amount (KES),memo\n@,Otieno, John,40,1250.00", 2, pushed),
        ("invoice,name,saa,amount (KES),x\n@,Otieno,John,40,1250\n@,Ali,Amina,35,9000", 3, pushed),
        ("invoice,hours,amount (KES),days\n@,,40,1250", 2, pushed),
        ("invoice,gross,amount (KES),memo\n@,1,500.00,1250.00", 2, pushed),
        ("invoice,gross,amount (KES),tax\n@,1,500.00,1250.00\nTotal,1,500.00,1250.00", 2, pushed),
        ("invoice,hours,amount (KES),days\n@,1250,22", 2, "it has fewer cells"),
        ("invoice,amount (KES),siku\n@,900.00,5\n@,22", 3, "it has fewer cells"),
        ("name,invoice,amount (KES)\nA,@,12500\nTotal,1250,", 3, "its figure must stand under"),
        ("invoice,amount (KES),memo\n@,5,\"Week 1", 2, "it opens a quote"),
        ("invoice,amount (KES),memo,x\n@,5,\"Week 1\nTotal,\"1,250\"", 2, "it opens a quote"),
        ("invoice;amount (KES)\n@;30,000\n@;12,50", 2, "\"30,000\": its mark"),
        ("invoice;amount (KES)\n@;30.000\n@;12.50", 2, "\"30.000\": its mark"),
        ("invoice;amount (units)\n@;30,000\n@;12,0", 2, "\"30,000\": its mark"),
        ("invoice;amount (KES)\n@;12.300000000000001", 2, "\"12.300000000000001\": an amount has"),
    ] {
        let said = refusal(text);
        assert!(said.contains(&format!("row {row}: {cause}")), "{text}: {said}");
    }
}

#[test]
fn with_three_decimals_no_cell_chooses_the_mark_for_another() {
    let text = "invoice;amount (KWD)\n@;30.000\n@;12,5";
    assert_eq!(paid(text, "KWD:3", None), None);
    assert_eq!(paid(text, "KWD:3", Some(42_500)), None);
    assert_eq!(paid(text, "KWD:3", Some(30_012_500)), Some(vec![30_000_000, 12_500]));
}

#[test]
fn a_decimal_comma_in_the_hours_changes_no_wage() {
    let paid = paid("invoice,hours,amount (KES),phone\n@,37,5,1200", "KES:2", None);
    assert_eq!(paid, None, "the hours' decimals are paid");
}

#[test]
fn a_total_or_quotes_settle_a_doubt() {
    let (text, meant) = ("invoice,amount (KES),hours\n@,900,160\n@,800,150", vec![90_000, 80_000]);
    assert_eq!([None, Some(17_000)].map(|total| paid(text, "KES:2", total)), [None, None]);
    assert_eq!(paid(text, "KES:2", Some(170_000)).unwrap(), meant);
    assert_eq!(amounts(&format!("{text}\nTotal,1700,310")), meant);
    assert_eq!(amounts(&text.replace("900", "\"900\"").replace("800", "800.00")), meant);
}

#[test]
fn other_columns_of_numbers_are_no_cause_for_doubt() {
    for text in [
        "invoice,amount (KES),bonus\n@,1250,0\n@,900,0",
        "invoice,amount (units),days\n@,125000,22\n@,90000,5",
        "invoice,days,hours,amount (KES),bonus\n@,22,40,1250,100\n@,5,38,900,0",
        "invoice,days,rate,name,amount (KES),bonus\n@,25,50,A,1250,100\n@,18,50,B,900,0",
        "invoice,amount (KES),Days worked\n@,1250,\n@,900,21.5",
        "invoice,name,site,days,rate,amount (KES),bonus\n@,A,X,5,250,1250,100\n@,B,Y,3,300.00,900,0",
        "invoice,days,rate,amount (KES)\n@,5,250,1250\n@,3,300,900",
        "invoice,name,amount (KES),siku\n@,A,1250.00,22\n@,B,900.00,5",
        "invoice,name,amount (KES),simu\n@,A,1250,0712345678\n@,B,900,0722000111",
        "invoice,name,amount (KES),memo\n@,A,1250,2027-W01\n@,B,900,3 days",
        "invoice,amount (KES),memo\n@,1250,Rent\n@,900,\"250 bricks\"",
        "invoice,amount (KES),memo\n@,1250,Rent\n@,900,12Oct",
        "invoice,amount (KES),memo\n@,1250,5 Jan\n@,900,12 May",
        "invoice,amount (KES),memo\n@,1250,2027\n@,900,2027",
        "invoice,amount (KES),memo\n@,1250\n@,900,Week 1",
        "invoice;amount (KES);siku\n@;1250;22\n@;900;160",
    ] {
        assert_eq!(amounts(text), [125_000, 90_000], "{text}");
    }
    for text in [
        "invoice,amount (KES),days\n@,1250,22\n@,900,5",
        "invoice,name,amount (KES),hours,memo\n@,A,1250,168,Week 1\n@,B,900,40,",
        "invoice,amount (KES),days\n@,1250,22\n@,900,22\nTotal,2150,44",
    ] {
        assert_eq!(amounts_once_settled(text), [125_000, 90_000], "{text}");
    }
}

/// Each heading with its two cells.
const COLUMNS: [[&str; 3]; 5] = [
    ["name", "Jo Li", "Al"],
    ["days", "22", "5"],
    ["gross", "1500.00", "950.00"],
    ["notes", "", ""],
    ["kiwango", "40", "35"],
];

/// Every order of the invoice, the amount and two other columns.
fn layouts(amounts: [&'static str; 2]) -> Vec<Vec<[&'static str; 3]>> {
    let pairs = COLUMNS.iter().flat_map(|one| COLUMNS.map(|other| vec![*one, other]));
    let mut layouts = Vec::from_iter(pairs.filter(|it| it[0] != it[1]));
    for column in [["invoice", "@", "@"], ["amount (KES)", amounts[0], amounts[1]]] {
        let with = |them: &Vec<_>| {
            Vec::from_iter(
                (0..=them.len()).map(|at| [&them[..at], &[column], &them[at..]].concat()),
            )
        };
        layouts = layouts.iter().flat_map(with).collect();
    }
    layouts
}

/// With a stray delimiter or quote at each place, and without each delimiter or cell. Each comes
/// also as it is typed by hand, with no empty cells at its end.
fn slips_in(cells: &[&str], delimiter: &str) -> Vec<String> {
    let row = cells.join(delimiter);
    let with =
        |stray| Vec::from_iter((0..=row.len()).map(|at| [&row[..at], stray, &row[at..]].concat()));
    let joined = row.match_indices(delimiter).map(|(at, _)| [&row[..at], &row[at + 1..]].concat());
    let short =
        (0..cells.len()).map(|at| [&cells[..at], &cells[at + 1..]].concat().join(delimiter));
    let all = [delimiter, "\""].into_iter().flat_map(with).chain(joined).chain(short);
    let mut all = Vec::from_iter(all.flat_map(|it| [it.trim_end_matches(delimiter).into(), it]));
    all.dedup();
    all
}

#[test]
fn no_slip_in_a_row_changes_a_wage() {
    let styles = [
        (",", ["1250.50", "9000.00"], [125_050, 900_000]),
        (",", ["1250", "9000.25"], [125_000, 900_025]),
        (";", ["1250,50", "900"], [125_050, 90_000]),
    ];
    for (first, (delimiter, amounts, meant)) in styles.into_iter().enumerate() {
        for layout in layouts(amounts).into_iter().skip(first).step_by(5) {
            let [heading, first, second] =
                [0, 1, 2].map(|at| Vec::from_iter(layout.iter().map(|it| it[at])));
            let file =
                |row: &str| [&heading.join(delimiter), row, &second.join(delimiter)].join("\n");
            let sound = file(&first.join(delimiter));
            let may_read_two_ways =
                ["1250,22", "1250,40", "22,40", "40,22"].iter().any(|it| sound.contains(it));
            let read = if may_read_two_ways { amounts_with_points } else { super::amounts };
            assert_eq!(read(&sound), meant, "{sound}");
            // A payer who has once needed the option gives it with every file.
            let marks =
                [None].into_iter().chain((delimiter == ",").then_some(Some(DecimalMark::Point)));
            for mark in marks {
                for text in slips_in(&first, delimiter).iter().map(|it| file(it)) {
                    let Ok(rows) = rows(&text, mark) else { continue };
                    let paid = Vec::from_iter(rows.iter().map(|it| it.terms.amount));
                    assert_eq!(paid, meant, "{text}\nwith {mark:?}");
                }
            }
        }
    }
}
