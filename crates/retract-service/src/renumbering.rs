//! New clauses, and the numbers and citations that follow from those or from moves and deletions.

use retract_api::{Code, FileWarning, Named, NewClause, WarningKind};
use retract_prose::{AddError, Difference, Doubt, Modelled, Page, RenumberError, Restated, Side};
use retract_text::Unit;

use super::failure::{Failure, Result};
use super::reading::find_clause_to_write;
use super::relocate::{gaps_at, span_of};
use super::resolve::{Naming, Placed, with_passages};
use super::views::Text;

pub fn add_clause(
    page: &Page,
    NewClause { text, before, after }: &NewClause,
    unit: Unit,
) -> Result<(Placed, Vec<Modelled>)> {
    let (side, name) = match (before, after) {
        (Some(name), None) => (Side::Before, name),
        (None, Some(name)) => (Side::After, name),
        _ => return Err(Failure::bad("a new clause needs either `before` or `after`")),
    };
    let outline = page.outline();
    let sibling = find_clause_to_write(&page.text, &outline, name, unit)?;
    let chars =
        span_of(page, &outline, &Named { clause: Some(name.clone()), find: None }, side == Side::After, unit)?.chars;
    let Restated { steps, modelled } = page.add_clause(&outline, (side, sibling), text).map_err(|error| {
        let code = match error {
            AddError::InLine => Code::Ambiguous,
            AddError::Look(_) => Code::ReadOnly,
            AddError::Empty | AddError::Numbered => Code::BadRequest,
        };
        Failure::new(code, error.to_string())
    })?;
    let gap = gaps_at(&page.text, [if side == Side::After { chars.end } else { chars.start }].into_iter());
    Ok(((steps, [vec![(Naming::Bounds, chars)], gap].concat()), modelled))
}

/// Keeps the numbers right in the course of one request.
pub struct Renumbering {
    /// The page when they last were, and the steps since.
    earlier: Page,
    steps: Vec<Difference>,
    /// With offsets into the present page.
    doubts: Vec<Doubt>,
}

impl Renumbering {
    pub fn new(earlier: Page) -> Self {
        Self { earlier, steps: Vec::new(), doubts: Vec::new() }
    }

    pub fn note(&mut self, steps: &[Difference]) {
        self.steps.extend_from_slice(steps);
        self.doubts.retain_mut(|doubt| {
            steps.iter().try_fold(doubt.at, |at, step| step.follow(at)).map(|at| doubt.at = at).is_some()
        });
    }

    /// Renumbers the page, to which the steps that were noted have led.
    pub fn apply(&mut self, page: &mut Page, unit: Unit) -> Result<Placed> {
        let (steps, mut doubts) = page.renumber(&self.earlier, &self.steps).map_err(|error| {
            let failure = |code| Failure::new(code, error.to_string());
            match &error {
                RenumberError::OutOfSequence(at) => {
                    with_passages(failure(Code::Ambiguous), &self.earlier, std::slice::from_ref(at), unit)
                }
                RenumberError::Uncountable(_) => failure(Code::Ambiguous),
                RenumberError::TooManySteps => failure(Code::TooLarge),
            }
        })?;
        doubts.retain(|doubt| !self.doubts.contains(doubt));
        self.doubts.extend(doubts);
        self.note(&steps);
        *page = page.after(&steps);
        (self.earlier, self.steps) = (page.clone(), Vec::new());
        let mut growth = 0usize;
        let replaced = steps.iter().filter_map(|step| {
            let Difference::Splice(splice) = step else { return None };
            let at = splice.at.wrapping_sub(growth);
            growth = growth.wrapping_add(splice.insert.chars().count()).wrapping_sub(splice.delete);
            Some((Naming::Quote, at..at + splice.delete))
        });
        let replaced = replaced.collect();
        Ok((steps, replaced))
    }

    pub fn warnings(self, unit: Unit) -> Vec<FileWarning> {
        let text = Text::new(self.earlier.text);
        let warning = |Doubt { at, words, is_gone }| {
            let why =
                if is_gone { "its clause is gone" } else { "it may not mean the clause whose number has changed" };
            let message = format!("“{words}” was left as it is, since {why}.");
            FileWarning { kind: WarningKind::TypedReference, message, at: Some(text.offset(at, unit)), run: None }
        };
        self.doubts.into_iter().map(warning).collect()
    }
}
