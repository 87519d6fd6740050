//! A decimal comma that leaves a row with just as many cells as its heading.

use super::*;

#[test]
fn a_decimal_comma_before_an_empty_last_column_changes_no_wage() {
    let paid = rows("invoice,amount (KES),days\n@,12,25", None).ok().map(|it| it[0].terms.amount);
    assert!(paid.is_none_or(|it| it == 1225), "the wage's decimals are dropped: {paid:?}");
}

#[test]
fn a_decimal_comma_in_the_hours_of_every_row_changes_no_wage() {
    let read = rows("invoice,hours,amount (KES),bonus\n@,7,50,1200", None);
    assert!(read.is_err(), "the hours' decimals are paid");
}

#[test]
fn a_decimal_comma_is_refused_if_the_rest_of_the_file_tells_of_it() {
    let (split, pushed) = ("a delimiter may have split", "a delimiter in a cell");
    for (text, row, cause) in [
        ("invoice,amount (KES),days\n@,900,\"21,5\"\n@,12,25", 3, split),
        ("invoice,rate,amount (KES),days\n@,\"1,75\",12,25", 2, split),
        ("invoice,hours,amount (KES),Phone no\n@,37,5,1200", 2, pushed),
        ("invoice,hours,amount (KES),bonus\n@,40,1300,100\n@,37,5,1200", 3, pushed),
        ("invoice,hours,amount (KES),bonus\n@,\"2,5\",30,10\n@,7,5,90", 3, pushed),
    ] {
        let said = refusal(text);
        assert!(said.contains(&format!("row {row}: {cause}")), "{text}: {said}");
    }
}

#[test]
fn a_decimal_comma_in_any_column_before_the_wage_is_refused() {
    for (heading, row) in [("days,rate", "21,5,1500"), ("days,hours,rate", "21,5,172,1500")] {
        let text = format!("invoice,{heading},amount (KES),bonus\n@,{row},32250");
        assert!(refusal(&text).contains("\"21,5\" is one number or two"), "{text}");
    }
}

#[test]
fn a_wage_under_the_phones_is_refused_whatever_the_mark() {
    for wage in ["1200", "1200 KES", "120000.50"] {
        let text = format!("invoice,hours,amount (KES),phone\n@,37,5,{wage}");
        assert!(
            [None, Some(DecimalMark::Point)].iter().all(|&it| rows(&text, it).is_err()),
            "{text}"
        );
    }
}

#[test]
fn a_file_that_reads_two_ways_names_its_row_and_is_paid_once_that_is_settled() {
    let text = "invoice,amount (KES),days\n@,900.50,5\n@,12,25";
    let said = refusal(text);
    assert!(said.contains("row 3: ") && said.contains("\"12,25\" is one number or two"), "{said}");
    assert!(said.contains("--decimal-mark point") && !said.contains("row 2"), "{said}");
    assert_eq!(amounts_with_points(text), [90_050, 1200]);
    for settled in [text.replace("12", "\"12\""), format!("{text}\nTotal,912.50")] {
        assert_eq!(amounts(&settled), [90_050, 1200]);
    }
}

#[test]
fn small_wages_beside_other_numbers_are_paid() {
    for (text, wages) in [
        ("invoice,hours,amount (KES),phone\n@,2,50,0712345678\n@,40,900,254722000111", [50, 900]),
        ("invoice,hours,amount (KES),phone\n@,30,1100,200\n@,40,1300,200", [1100, 1300]),
    ] {
        assert_eq!(amounts(text), wages.map(|it| 100 * it), "{text}");
    }
    for (text, wages) in [
        ("invoice,hours,amount (KES),simu\n@,2,50,712345678\n@,40,900,722000111", [50, 900]),
        ("invoice,hours,amount (KES),id\n@,8,96,1042\n@,4,50,1043", [96, 50]),
        ("invoice,hours,amount (KES),year\n@,2,50,2027\n@,40,1300,2027", [50, 1300]),
        ("invoice,hours,amount (KES),bonus\n@,2,50,1000\n@,40,1300,2000", [50, 1300]),
    ] {
        assert_eq!(amounts_once_settled(text), wages.map(|it| 100 * it), "{text}");
    }
}
