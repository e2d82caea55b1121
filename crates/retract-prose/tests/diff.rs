use retract_prose::{apply, diff};

/// The difference written as `before[old|new]after`.
fn redline(old: &str, new: &str) -> String {
    let splices = diff(old, new);
    assert_eq!(apply(old, &splices), new);
    let (mut shown, mut rest, mut written) = (String::new(), old.chars(), 0);
    for splice in splices {
        shown.extend(rest.by_ref().take(splice.at - written));
        shown += &format!("[{}|{}]", rest.by_ref().take(splice.delete).collect::<String>(), splice.insert);
        written = splice.at + splice.insert.chars().count();
    }
    shown + rest.as_str()
}

#[test]
fn differences_read_as_a_lawyer_would_mark_them() {
    for wanted in [
        "Pay within 30 days.",
        "[|All new.]",
        "[All gone.|]",
        "Pay within [30|60] days.",
        "The cap is $[1,000,000|1,200,000] a year.",
        "Buyer shall [not |]pay.",
        "Pay within [30 days|two months].",
        "[Seller|Vendor] shall [deliver|ship] the goods.",
        "Fees[|,] and taxes are due.",
        "The fee is due. [|The tax is owed. ]The term is a year.",
        "The fee is due.[| The tax is owed.]\nThe term is a year.[ It renews.|]",
        "The [fee|tax] is due.[| It is final.]",
        "(a) fraud;\r\n[|(b) death;\r\n](c) theft.\r\n",
        "1. [Liability is capped at the amounts actually paid|Vendor alone must bear the whole cost, whatever happens].",
        "[Fees|Costs]\n[Term|Period]",
        "Zoë [👩‍⚖️|👨‍⚖️] 契[約|機]",
    ] {
        let side = |keep: usize| -> String {
            wanted
                .split(['[', '|', ']'])
                .enumerate()
                .filter(|(i, _)| i % 3 == 0 || i % 3 == keep)
                .map(|p| p.1)
                .collect()
        };
        assert_eq!(redline(&side(1), &side(2)), wanted);
    }
}

#[test]
fn any_two_texts_are_bridged() {
    let pieces = ["a", "b", "the", "30", " ", " ", "  ", "\n", "\r\n", "\r", ".", ",", "’", "é", "\u{301}", "契", "👩‍⚖️"];
    for seed in 0..3000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let len = if seed % 20 == 0 { 2000 } else { 30 };
        let old: Vec<&str> = (0..rng.usize(..len)).map(|_| pieces[rng.usize(..pieces.len())]).collect();
        let mut new = old.clone();
        for _ in 0..rng.usize(..len) {
            let at = rng.usize(..=new.len());
            let added = pieces[rng.usize(..pieces.len())];
            new.splice(at..(at + rng.usize(..3)).min(new.len()), [added].repeat(rng.usize(..3)));
        }
        let (old, new) = (old.concat(), new.concat());
        assert_eq!(apply(&old, &diff(&old, &new)), new, "seed {seed}");
    }
}

fn words(seed: u64, count: usize) -> Vec<String> {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..count).map(|i| format!("w{}{}", rng.u32(..3000), if i % 80 == 79 { ".\n" } else { " " })).collect()
}

#[test]
fn a_long_rewrite_takes_only_the_words_that_changed() {
    let unique = words(1, 180_000);
    let repeating: Vec<String> = words(2, 6_000).iter().cycle().take(180_000).cloned().collect();
    for old in [unique, repeating] {
        let mut new = old.clone();
        new.iter_mut().step_by(50).for_each(|word| *word = "changed ".to_owned());
        new.drain(90_000..92_000);
        let (old, new) = (old.concat(), new.concat());
        let splices = diff(&old, &new);
        assert_eq!(apply(&old, &splices), new);
        let inserted: usize = splices.iter().map(|splice| splice.insert.len()).sum();
        assert!(inserted <= 3600 * "changed ".len(), "{inserted} characters were written again");
    }
}

#[test]
fn unrelated_texts_give_passages_and_no_confetti() {
    let (old, new) = (words(3, 80_000).concat(), words(4, 80_000).concat());
    let splices = diff(&old, &new);
    assert_eq!(apply(&old, &splices), new);
    assert!(splices.len() < 2 * old.lines().count(), "{} splices", splices.len());
}
