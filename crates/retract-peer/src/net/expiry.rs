//! Tells the log when clients will refuse the HTTPS certificate for its dates.

use std::time::Duration;

use rustls::pki_types::{CertificateDer, UnixTime};
use webpki::{EndEntityCert, Error, KeyUsage};

const DAY: u64 = 86_400;
/// The log warns daily from so many seconds before the end.
const NOTICE: u64 = 14 * DAY;

/// Dates are checked before the issuer, which is of no interest here.
fn refusal(certificate: &CertificateDer, at_s: u64) -> Option<Error> {
    let (own, at) = (EndEntityCert::try_from(certificate).ok()?, UnixTime::since_unix_epoch(Duration::from_secs(at_s)));
    own.verify_for_usage(&[], &[], &[], at, KeyUsage::server_auth(), None, None).err()
}

pub async fn watch(certificate: CertificateDer<'static>) {
    loop {
        let (now_s, mut pause_s) = (UnixTime::now().as_secs(), DAY);
        match [now_s, now_s + NOTICE].map(|at_s| refusal(&certificate, at_s)) {
            [Some(Error::CertExpired { .. }), _] => {
                tracing::error!(
                    "the HTTPS certificate has expired, so clients refuse this peer; renew it, and send SIGHUP"
                );
            }
            [Some(Error::CertNotValidYet { .. }), _] => {
                tracing::error!("the HTTPS certificate is not valid yet, so clients refuse this peer");
            }
            [_, Some(Error::CertExpired { not_after, .. })] => {
                let left_s = not_after.as_secs() - now_s;
                tracing::warn!(
                    days_left = left_s / DAY,
                    "the HTTPS certificate expires soon; renew it, and send SIGHUP"
                );
                pause_s = DAY.min(left_s + 1);
            }
            _ => {}
        }
        tokio::time::sleep(Duration::from_secs(pause_s)).await;
    }
}
