//! The headers that decide which peer serves a client.

/// On a request about a document, with any value: a peer that is catching up on it may answer `catching_up` at once, if it
/// knows a fitter replica. Without it, the peer holds the request until it has caught up.
pub const MOVABLE: &str = "retract-movable";

/// On any reply: the URLs of peers to use from now on in place of this one, best first and parted by spaces.
pub const ELSEWHERE: &str = "retract-elsewhere";

/// On the reply to a write that is saved: the least version that holds it and the request's `after`. Pass it as the next `after`.
pub const AFTER: &str = "retract-after";

/// On the reply to a health call: a mark that is equal for the peers of one machine, which share its faults.
pub const MACHINE: &str = "retract-machine";

/// On a write with `alone`: the `peer` of the `cut_off` that it answers. No other peer takes it.
pub const ALONE_ON: &str = "retract-alone-on";

/// On the start of a sweep, with any value: another peer may have had its key. A peer that cannot rule that out answers 503.
pub const RESENT: &str = "retract-resent";

/// On a request that a peer passes on: the address of its client, for the access log. What a client says here is ignored.
pub const ADDRESS: &str = "retract-address";
