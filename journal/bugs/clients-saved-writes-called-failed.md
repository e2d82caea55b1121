# Saved writes were called failed, and a good quote was refused

Found by a tester of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A proxy passed a write on and answered with its own page. The error was not `uncertain`. | The doubt was noted for later tries, but not on the error. | A stranger's answer to a write leaves it in doubt, in all three clients. | `clients/retries.json`, `clients_write_behind_a_proxys_page_is_called_failed.py` |
| With its output on a full disk, a command saved its edit and aborted. | `println!` panics. | All output goes through `terminal`, which notes a failure. The command finishes, warns and exits with 3. Clippy forbids the standard macros in that crate. | `clients_command_aborts_if_its_output_is_full.py` |
| `retract edit` refused `10<sup>6</sup>`, which the API takes. | The command checked quotes with a copy of the peer's logic that lacked a view's signs. | It asks the peer for a dry run, and the copy is gone. | `clients_command_refuses_a_quote_with_a_views_signs.py` |
| Python got 413 for a Russian text of 13.5 MB. | It escaped each letter in six bytes. | It sends UTF-8. | `test_letters_beyond_ascii_go_in_utf_8` |

**Cost.** A write to a URL that is no peer's at all is now `uncertain` too, since the client cannot tell it from a proxy.
