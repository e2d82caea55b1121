//! Compares a stretch of the base with the returned file's, and finds out who made each difference.
//!
//! A tracked change may be theirs, or one of ours that they left tracked, which the base already has. Names cannot tell
//! these apart, since Word strips them on request. So around each difference, those changes count as theirs whose
//! rejection brings the file closest to the base. What differs even then was not tracked.
//!
//! Names only tell which changes belong together: the halves of a replacement, and an author's open insertion with what
//! they have made of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use retract_prose::joins;

use super::pairing::Bag;
use crate::{OBJECT, Track};

/// Differences and tracked changes that are no more characters apart than this are judged together.
const NEAR: usize = 24;
/// How many characters are read for one place, to try its changes one by one.
const PATIENCE: usize = 200_000;
/// How many readings of a place are followed side by side.
const MOST_READINGS: usize = 32;

/// By author of the file: the first with that name, and whether they are [new](crate::State::newcomers).
pub type Names<'a> = (&'a [u32], &'a [bool]);

/// What became of one character. The indices are into the two stretches, and the author is `None` if it was not tracked.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Kept(u32, u32),
    Deleted(u32, Option<u32>),
    Inserted(u32, Option<u32>),
    /// It came back silently, as when a change of ours is rejected, and then its deletion was tracked.
    Struck(u32, u32),
}

/// Where the base differs from the file with their changes rejected.
struct Difference {
    gone: Range<usize>,
    come: Range<usize>,
    /// All of the file from the character before it to that after.
    around: Range<usize>,
    /// `None` if it is silent.
    by: Option<u32>,
}

/// Collects most of many things, without the room to spare of a vector that has grown.
fn at_most<T>(things: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(things.size_hint().1.unwrap_or(0));
    all.extend(things);
    all
}

/// The stretches of the two texts that differ.
pub fn hunks(old: &[char], new: &[char]) -> Vec<[Range<usize>; 2]> {
    let mut growth = 0isize;
    let hunk = |splice: retract_prose::Splice| {
        let (start, len) = (splice.at.wrapping_add_signed(-growth), splice.insert.chars().count());
        growth += len as isize - splice.delete as isize;
        [start..start + splice.delete, splice.at..splice.at + len]
    };
    if old == new {
        Vec::new()
    } else {
        retract_prose::diff(&String::from_iter(old), &String::from_iter(new)).into_iter().map(hunk).collect()
    }
}

/// The same, but the `precious` stretches of `new` count as kept wherever they would be both deleted and inserted, as in a
/// sentence that is replaced whole.
fn hunks_around(old: &[char], new: &[char], precious: &[Range<usize>]) -> Vec<[Range<usize>; 2]> {
    let (rough, mut from, mut patience) = (hunks(old, new), 0, 10 * PATIENCE);
    let differs = |side: usize, chars: &Range<usize>| {
        let later = &rough[rough.partition_point(|hunk| hunk[side].end <= chars.start)..];
        later.first().is_some_and(|hunk| hunk[side].start < chars.end)
    };
    if !precious.iter().any(|own| differs(1, own)) {
        return rough;
    }
    let find = |own: &Range<usize>| {
        let is_lost = differs(1, own);
        let last = rough[..rough.partition_point(|[_, new]| new.end <= own.start)].last();
        let same = last.map_or(own.start, |[old, new]| old.end + own.start - new.end);
        let mut starts = (if is_lost { from..old.len() } else { from.max(same)..same + 1 })
            .take(patience)
            .inspect(|_| patience -= 1);
        let cuts_word = |at: usize, own: usize| joins(&old[..at], &old[at..]) && !joins(&new[..own], &new[own..]);
        let at = starts.find(|&at| {
            old[at..].starts_with(&new[own.clone()])
                && differs(0, &(at..at + own.len())) == is_lost
                && !(is_lost && (cuts_word(at, own.start) || cuts_word(at + own.len(), own.end)))
        })?;
        from = at + own.len();
        Some(([at, own.start], own.len()))
    };
    let kept = Vec::from_iter(precious.iter().filter_map(find));
    let (mut fine, mut done) = (Vec::new(), [0, 0]);
    for ([a, b], len) in kept.into_iter().chain([([old.len(), new.len()], 0)]) {
        let between = hunks(&old[done[0]..a], &new[done[1]..b]).into_iter();
        fine.extend(between.map(|hunk| [0, 1].map(|side| done[side] + hunk[side].start..done[side] + hunk[side].end)));
        done = [a + len, b + len];
    }
    fine
}

/// In the order of both texts. What the file has only as deleted, and the base lacks, is not listed unless they deleted it.
/// `open` has for each character of the base the author whose tracked insertion it still is.
pub fn compare(base: &[char], open: &[Option<u32>], file: &[(char, Track)], names: Names) -> Vec<Fate> {
    let shown = at_most((0..file.len()).filter(|&index| file[index].1.deleted.is_none()));
    let differing = hunks(base, &Vec::from_iter(shown.iter().map(|&index| file[index].0)));
    // The places to be judged, by offsets among what shows.
    let (mut places, mut at) = (Vec::from_iter(differing.iter().map(|[_, new]| new.clone())), 0);
    for change in file.chunk_by(|a, b| a.1 == b.1) {
        let len = if change[0].1.deleted.is_none() { change.len() } else { 0 };
        places.extend((change[0].1 != Track::default()).then_some(at..at + len));
        at += len;
    }
    places.sort_by_key(|place| place.start);
    places.dedup_by(|next, last| {
        let is_near = next.start <= last.end + NEAR;
        last.end = if is_near { last.end.max(next.end) } else { last.end };
        is_near
    });
    let (mut fates, mut differing, [mut old, mut new]) = (
        Vec::with_capacity(base.len() + differing.iter().map(|[_, new]| new.len()).sum::<usize>() + NEAR),
        differing.iter().peekable(),
        [0, 0],
    );
    for place in places {
        let own = Vec::from_iter(std::iter::from_fn(|| differing.next_if(|[_, hunk]| hunk.end <= place.end)));
        let Some([last_old, last_new]) = own.last() else { continue };
        fates.extend((old..).zip(&shown[new..place.start]).map(|(old, &new)| Fate::Kept(old as u32, new as u32)));
        let of_base = old + place.start - new..last_old.end + place.end - last_new.end;
        let first = place.start.checked_sub(1).map_or(0, |before| shown[before] + 1);
        let of_file = first..shown.get(place.end).copied().unwrap_or(file.len());
        explain(
            &base[of_base.clone()],
            &open[of_base.clone()],
            &file[of_file],
            names,
            [of_base.start, first],
            &mut fates,
        );
        [old, new] = [of_base.end, place.end];
    }
    fates.extend((old..).zip(&shown[new..]).map(|(old, &new)| Fate::Kept(old as u32, new as u32)));
    fates
}

/// Numbers the changes of a place from 1 on, and gives each character's insertion and deletion, or 0.
fn changes(file: &[(char, Track)]) -> (Vec<[usize; 2]>, usize) {
    let (mut count, mut last) = (0, [(None, 0); 2]);
    let number = |(_, track): &(char, Track)| {
        for (last, by) in last.iter_mut().zip([track.inserted, track.deleted]).filter(|(last, by)| last.0 != *by) {
            count += usize::from(by.is_some());
            *last = (by, by.map_or(0, |_| count));
        }
        last.map(|(_, number)| number)
    };
    (file.iter().map(number).collect(), count)
}

/// Which changes are theirs, if rejecting just those gives the base. Coming closer step by step may miss that.
fn exact_reading(base: &[char], file: &[(char, Track)], changes: &[[usize; 2]], count: usize) -> Option<Vec<bool>> {
    // Each reading so far: how much of the base it has used, whether its last insertion and deletion are theirs, and what it came from.
    let (mut steps, mut last, mut start) = (vec![(0, [false; 2], 0)], [0; 2], 0);
    let (mut alive, stretches) = (0..1, Vec::from_iter(changes.chunk_by(|a, b| a == b)));
    for stretch in &stretches {
        let (own, words) = (stretch[0], &file[start..start + stretch.len()]);
        for (from, choice) in alive.clone().flat_map(|from| (0..4).map(move |it| (from, [it & 1 != 0, it & 2 != 0]))) {
            let (at, before, _) = steps[from];
            let is_free =
                |it: usize| if own[it] == 0 { !choice[it] } else { own[it] != last[it] || choice[it] == before[it] };
            let len = if !choice[0] && (own[1] == 0 || choice[1]) { words.len() } else { 0 };
            let fits = || base.get(at..at + len).is_some_and(|it| it.iter().zip(words).all(|(a, b)| *a == b.0));
            let found = &steps[alive.end..];
            if (0..2).all(is_free)
                && found.len() < MOST_READINGS
                && fits()
                && found.iter().all(|it| (it.0, it.1) != (at + len, choice))
            {
                steps.push((at + len, choice, from));
            }
        }
        (alive, last, start) = (alive.end..steps.len(), own, start + stretch.len());
    }
    let (mut step, mut theirs) = (alive.find(|&it| steps[it].0 == base.len())?, vec![false; count + 1]);
    for stretch in stretches.into_iter().rev() {
        (0..2).for_each(|it| theirs[stretch[0][it]] = steps[step].1[it]);
        step = steps[step].2;
    }
    Some(theirs)
}

/// The author of a difference that looks silent, if they only retyped their own open insertion. Word keeps no trace of that.
fn amender(
    gone: &[char],
    open: &[Option<u32>],
    come: &[(char, Track)],
    around: &[(char, Track)],
    names: &[u32],
) -> Option<u32> {
    let by = open.iter().find_map(|by| *by)?;
    let is_own = |author: Option<u32>| author.is_some_and(|it| names[it as usize] == by);
    let mut all = gone.iter().copied().zip(open.iter().copied()).chain(come.iter().map(|(c, it)| (*c, it.inserted)));
    let is_beside = around.iter().any(|(_, it)| is_own(it.inserted) || is_own(it.deleted));
    (is_beside && all.all(|(c, author)| c.is_whitespace() || is_own(author))).then_some(by)
}

fn explain(
    base: &[char],
    open: &[Option<u32>],
    file: &[(char, Track)],
    (names, newcomers): Names,
    [base_start, file_start]: [usize; 2],
    fates: &mut Vec<Fate>,
) {
    let (changes, count) = changes(file);
    let was_there = |theirs: &[bool], [inserted, deleted]: [usize; 2]| {
        (inserted == 0 || !theirs[inserted]) && (deleted == 0 || theirs[deleted])
    };
    let before = |theirs: &[bool]| {
        at_most(file.iter().zip(&changes).filter(|(_, own)| was_there(theirs, **own)).map(|((c, _), _)| *c))
    };
    let pairs = |chars: &[char]| Bag::from_iter(['\0'].iter().chain(chars).zip(chars.iter().chain(&['\0'])));
    let wanted = pairs(base);
    let distance =
        |theirs: &[bool]| Some(before(theirs)).filter(|it| it != base).map_or(0, |it| 1 + pairs(&it).distance(&wanted));
    // What is tried together: all changes, each author's, each two that follow each other, and each alone.
    let mut by_author = BTreeMap::<_, BTreeSet<usize>>::new();
    for ((_, track), own) in file.iter().zip(&changes) {
        [track.inserted, track.deleted]
            .iter()
            .zip(own)
            .for_each(|(by, &own)| _ = by_author.entry(*by).or_default().insert(own));
    }
    let rows = (1..count).map(|first| first..=first + 1).chain((1..=count).map(|only| only..=only));
    let groups = Vec::from_iter(
        [(1..=count).collect()].into_iter().chain(by_author.into_values()).chain(rows.map(BTreeSet::from_iter)),
    );
    let silent = |theirs: &[bool]| {
        // No edit could insert an object again, and what they tracked as deleted should not count as a silent change.
        let (there, mut at) = (at_most((0..file.len()).filter(|&it| was_there(theirs, changes[it]))), 0);
        let stretches = there.chunk_by(|&a, &b| changes[a][1] != 0 && changes[a][1] == changes[b][1]);
        let precious = stretches.filter_map(|own| {
            at += own.len();
            (changes[own[0]][1] != 0 || file[own[0]].0 == OBJECT).then_some(at - own.len()..at)
        });
        let describe = |[gone, come]: [Range<usize>; 2]| {
            let around =
                there[..come.start].last().map_or(0, |&it| it)..there.get(come.end).map_or(file.len(), |it| it + 1);
            let new = Vec::from_iter(there[come.clone()].iter().map(|&it| file[it]));
            let by = amender(&base[gone.clone()], &open[gone.clone()], &new, &file[around.clone()], names);
            Difference { gone, come, around, by }
        };
        let all = hunks_around(base, &before(theirs), &Vec::from_iter(precious)).into_iter().map(describe);
        (Vec::from_iter(all), there)
    };
    let mut theirs = vec![false; count + 1];
    let is_amended = open.iter().any(Option::is_some) && silent(&theirs).0.iter().all(|it| it.by.is_some());
    let mut least = if is_amended { 0 } else { distance(&theirs) };
    for group in groups.iter().cycle().take((3 * groups.len()).min(4 + PATIENCE / file.len().max(1))) {
        if least == 0 {
            break;
        }
        let tried = Vec::from_iter((0..=count).map(|change| theirs[change] ^ group.contains(&change)));
        if let Some(closer) = Some(distance(&tried)).filter(|&distance| distance < least) {
            (least, theirs) = (closer, tried);
        }
    }
    if least > 0 {
        theirs = exact_reading(base, file, &changes, count).unwrap_or(theirs);
    }
    // Closeness misleads where they have rejected a change of ours, since no reading is the base then.
    let ((mut differences, there), guess) = (silent(&theirs), theirs.clone());
    for Difference { gone, come, around, .. } in differences.iter().filter(|it| it.by.is_none()) {
        // An insertion of which the base has nothing is not ours.
        let is_edge = |at: usize| !joins(&base[..at], &base[at..]);
        let has = |words: &[char]| {
            gone.clone().any(|at| base[at..gone.end].starts_with(words) && is_edge(at) && is_edge(at + words.len()))
        };
        for own in there[come.clone()].chunk_by(|&a, &b| changes[a][0] == changes[b][0]) {
            let (change, words) = (changes[own[0]][0], Vec::from_iter(own.iter().map(|&it| file[it].0)));
            let goes_on = |at: usize| changes.get(at).is_some_and(|it| it[0] == change);
            theirs[change] |=
                !goes_on(own[0].wrapping_sub(1)) && !goes_on(own[own.len() - 1] + 1) && change != 0 && !has(&words);
        }
        // What an insertion of theirs replaces is theirs too, and so is what a newcomer has struck.
        for at in around.clone().filter(|&at| changes[at][1] != 0 && !gone.is_empty()) {
            let name = |by: Option<u32>| by.map(|by| names[by as usize]);
            let replaces = |other: usize| {
                file.get(other)
                    .is_some_and(|(_, it)| name(it.inserted) == name(file[at].1.deleted) && theirs[changes[other][0]])
            };
            let is_new = file[at].1.deleted.is_some_and(|by| newcomers.get(by as usize) == Some(&true));
            theirs[changes[at][1]] |= is_new && changes[at][0] == 0 || replaces(at.wrapping_sub(1)) || replaces(at + 1);
        }
    }
    if theirs != guess {
        differences = silent(&theirs).0;
    }
    let (mut differences, [mut old, mut seen, mut silent_end], mut amender) =
        (differences.iter().peekable(), [0; 3], None);
    for (index, own) in changes.iter().map(Some).chain([None]).enumerate() {
        while let Some(Difference { gone, come, by, .. }) = differences.next_if(|it| it.come.start == seen) {
            fates.extend(gone.clone().map(|old| Fate::Deleted((base_start + old) as u32, *by)));
            (old, silent_end, amender) = (gone.end, come.end, *by);
        }
        let Some((&own, &(_, Track { inserted, deleted }))) = own.zip(file.get(index)) else { break };
        let (is_old, own_at) = (was_there(&theirs, own), (file_start + index) as u32);
        if is_old && seen >= silent_end {
            let at = (base_start + old) as u32;
            fates.push(if deleted.is_some() { Fate::Deleted(at, deleted) } else { Fate::Kept(at, own_at) });
            old += 1;
        } else if let Some(by) = deleted {
            fates.extend(is_old.then_some(Fate::Struck(own_at, by)));
        } else {
            fates.push(Fate::Inserted(own_at, if is_old { amender } else { inserted }));
        }
        seen += usize::from(is_old);
    }
}
