//! Replacing every match of a quote.

use retract_api::{Code, Quote, limits};
use retract_prose::{Difference, Modelled, Page, Restated, Span, Wanted};
use retract_text::Unit;

use crate::failure::{Failure, Result};
use crate::resolve::{Placed, find_places, quote_failure, quoted};

/// Also gives how many matches there were. All are found first, so no replacement makes or hides one.
/// `is_skipped` gets the steps for a match, and where that was at first.
pub fn replace_all(
    page: &Page,
    quote: &Quote,
    unit: Unit,
    mut is_skipped: impl FnMut(&[Difference], &Span) -> bool,
) -> Result<(Placed, Vec<Modelled>, usize)> {
    let most = limits::QUOTES_PER_REQUEST.min(limits::QUOTE_WORK / page.text.len().max(1));
    let places = find_places(page, &quote.find, quote.clause.as_deref(), Wanted::All(most + 1), unit)?;
    let growth = places.len().saturating_mul(quote.replace.len());
    if places.len() > most || (page.text.len() + growth).saturating_mul(places.len()) > limits::QUOTE_WORK {
        let message = "this quote matches too many places for one request; replace it clause by clause";
        return Err(Failure::new(Code::TooLarge, message));
    }
    let (mut all, mut models, mut now) = (Vec::new(), Vec::<Modelled>::new(), page.clone());
    let (bytes, chars) = (page.text.len(), page.text.chars().count());
    for place in &places {
        // Earlier replacements have left what follows them as it was, so it is as far from the end.
        let follow = |at: &std::ops::Range<usize>, was: usize, is: usize| {
            (at.start + is).saturating_sub(was)..(at.end + is).saturating_sub(was)
        };
        let span = Span {
            bytes: follow(&place.bytes, bytes, now.text.len()),
            chars: follow(&place.chars, chars, now.text.chars().count()),
        };
        if now.text.get(span.bytes.clone()) != Some(&page.text[place.bytes.clone()]) {
            let message = "replacing one match would change the next; quote those two together";
            return Err(Failure::new(Code::Ambiguous, message));
        }
        let Restated { steps, modelled } =
            now.replace_match(&span, &quote.find, &quote.replace).map_err(|error| quote_failure(&now, error, unit))?;
        if is_skipped(&steps, place) {
            continue;
        }
        for step in &steps {
            models = models.iter().filter_map(|it| it.after(step)).collect();
        }
        now = now.into_after(&steps);
        now.follow_models(&modelled);
        models.extend(modelled);
        all.extend(steps);
    }
    let named = places.iter().flat_map(|place| quoted(place, quote.clause.as_ref())).collect();
    Ok(((all, named), models, places.len()))
}
