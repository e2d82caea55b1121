//! Reads a moment from the command line.

use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, ZonedDateTime};
use retract_client::api;

use super::render;
use crate::terminal::tell;

/// The stretch of time in which an author's runs began.
#[derive(clap::Args)]
pub struct Period {
    /// Only runs begun from then on: `2h` or `3 days` ago, `09:30` today, `2027-01-04 09:30`, or RFC 3339
    #[arg(long, value_name = "TIME", value_parser = parse, requires = "author")]
    since: Option<Timestamp>,
    /// Only runs begun up to that instant: `09:30` is 09:30:00, and a date alone is the start of that day
    #[arg(long, value_name = "TIME", value_parser = parse, requires = "author")]
    until: Option<Timestamp>,
}

impl Period {
    /// Says on standard error how the two were understood, and gives them for a request.
    pub fn announce(&self) -> [Option<api::Time>; 2] {
        let say = |word, moment: Timestamp| {
            format!(" {word} {}", moment.to_zoned_datetime(TimeZone::system()).strftime("%Y-%m-%d %H:%M:%S%:z"))
        };
        let bounds = [("from", self.since), ("up to", self.until)];
        let said: String = bounds.into_iter().filter_map(|(word, moment)| Some(say(word, moment?))).collect();
        if !said.is_empty() {
            tell!("Runs begun{said}.");
        }
        if self.since.is_some_and(|since| since > Timestamp::now()) {
            render::warn("--since is in the future; for an earlier day, give the date too");
        }
        bounds.map(|(_, moment)| Some(api::Time::Millis(moment?.as_millisecond().max(0) as u64)))
    }
}

pub fn parse(text: &str) -> Result<Timestamp, &'static str> {
    resolve(text, &ZonedDateTime::now()).ok_or("give a time such as 2h, 09:30, 2027-01-04 or 2027-01-04T09:30Z")
}

/// A time without an offset or a zone is in the zone of `now`. One without a date is today's, where its zone is.
fn resolve(text: &str, now: &ZonedDateTime) -> Option<Timestamp> {
    let ago = || now.checked_sub(text.parse::<Span>().ok()?.abs()).ok().map(|zoned| zoned.timestamp());
    // `Span` would read a time of day as so many hours and minutes.
    let is_today = matches!(text.find(':'), Some(1..=2)) && !text.ends_with("ago");
    let mut dated = if is_today { format!("{}T{text}", now.date()) } else { text.to_owned() };
    if dated.find(':') == Some("2027-01-04T9".len()) && dated.get(10..11).is_some_and(|it| "Tt ".contains(it)) {
        dated.insert(11, '0');
    }
    let Ok(pieces) = Pieces::parse(&dated) else { return ago().filter(|_| !is_today) };
    let zone = match pieces.to_numeric_offset() {
        Some(offset) => TimeZone::fixed(offset),
        None => pieces.to_time_zone().ok()?.unwrap_or_else(|| now.time_zone().clone()),
    };
    let date = if is_today { zone.to_datetime(now.timestamp()).date() } else { pieces.date() };
    zone.to_timestamp(date.to_datetime(pieces.time().unwrap_or_default())).ok()
}

#[cfg(test)]
mod tests {
    use jiff::civil;

    use super::*;

    #[test]
    fn each_form_names_the_right_moment() {
        let zone = jiff::tz::TimeZone::fixed(jiff::tz::offset(2));
        let now = civil::datetime(2027, 1, 4, 12, 0, 0, 0).to_zoned_datetime(zone).unwrap();
        let utc = |text| resolve(text, &now).map(|moment| moment.to_string());
        assert_eq!(utc("2h").unwrap(), "2027-01-04T08:00:00Z");
        assert_eq!(utc("3 days ago").unwrap(), "2027-01-01T10:00:00Z");
        assert_eq!(utc("09:30").unwrap(), "2027-01-04T07:30:00Z");
        assert_eq!(utc("9:30").unwrap(), "2027-01-04T07:30:00Z");
        assert_eq!(utc("9:30:15").unwrap(), "2027-01-04T07:30:15Z");
        assert_eq!(utc("1:30:00 ago").unwrap(), "2027-01-04T08:30:00Z");
        assert_eq!(utc("25:30:00"), None);
        assert_eq!(utc("2027-01-02").unwrap(), "2027-01-01T22:00:00Z");
        assert_eq!(utc("2027-01-02 09:30").unwrap(), "2027-01-02T07:30:00Z");
        assert_eq!(utc("2027-01-02T09:30:00Z").unwrap(), "2027-01-02T09:30:00Z");
        assert_eq!([utc("01/02/2027"), utc("12"), utc("")], [None, None, None]);
    }

    #[test]
    fn an_offset_or_a_zone_counts_in_every_form() {
        let now = civil::datetime(2027, 1, 4, 12, 0, 0, 0).to_zoned_datetime(TimeZone::fixed(jiff::tz::offset(2)));
        let utc = |text: &str| resolve(text, now.as_ref().unwrap()).map(|moment| moment.to_string());
        for date in ["", "2027-01-04 ", "2027-01-04T"] {
            for time in ["9:30", "09:30", "9:30:00"] {
                for (zone, hour) in [("", 7), ("Z", 9), ("-05:00", 14), ("+0100", 8), ("[UTC]", 9), ("[-03:00]", 12)] {
                    let text = format!("{date}{time}{zone}");
                    assert_eq!(utc(&text), Some(format!("2027-01-04T{hour:02}:30:00Z")), "{text}");
                }
                assert_eq!(utc(&format!("{date}{time}[No/Such_Place]")), None);
            }
        }
        // There it is still the third.
        assert_eq!(utc("22:00-11:00").unwrap(), "2027-01-04T09:00:00Z");
        assert_eq!(utc("2 days, 1:30:00 ago").unwrap(), "2027-01-02T08:30:00Z");
    }
}
