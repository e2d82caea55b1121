//! Reads a moment from the command line.

use jiff::{Span, Timestamp, ZonedDateTime, civil};
use retract_client::api;

/// The stretch of time in which an author's runs began.
#[derive(clap::Args)]
pub struct Period {
    /// Only runs begun from then on: `2h` or `3 days` ago, `09:30` today, `2027-01-04 09:30`, or RFC 3339
    #[arg(long, value_name = "TIME", value_parser = parse, requires = "author")]
    pub since: Option<api::Time>,
    /// Only runs begun up to then
    #[arg(long, value_name = "TIME", value_parser = parse, requires = "author")]
    pub until: Option<api::Time>,
}

fn parse(text: &str) -> Result<api::Time, &'static str> {
    let moment =
        resolve(text, &ZonedDateTime::now()).ok_or("give a time such as 2h, 09:30, 2027-01-04 or 2027-01-04T09:30Z")?;
    Ok(api::Time::Millis(moment.as_millisecond().max(0) as u64))
}

/// A time without an offset is in the zone of `now`.
fn resolve(text: &str, now: &ZonedDateTime) -> Option<Timestamp> {
    let local =
        |time: civil::DateTime| time.to_zoned_datetime(now.time_zone().clone()).ok().map(|zoned| zoned.timestamp());
    let ago = || now.checked_sub(text.parse::<Span>().ok()?.abs()).ok().map(|zoned| zoned.timestamp());
    match text.find(':') {
        // A time of day, which `Span` would read as so many hours and minutes.
        Some(digits @ 1..=2) if !text.ends_with("ago") => {
            local(now.date().to_datetime(format!("{}{text}", "0".repeat(2 - digits)).parse().ok()?))
        }
        _ => text.parse().ok().or_else(|| local(text.parse().ok()?)).or_else(ago),
    }
}

#[cfg(test)]
mod tests {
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
}
