# `drain --cancel` said that a machine stays, and it left

**Who found it.** A tester of operations.

**Cause.** The server that was asked had not heard of the drain, so it gave no order, and answered as for a repeated cancel.

**Fix.** A server that knows of no drain now asks the cluster first, and refuses if the machine does not answer, or for a laptop, if any server does not.

**Ruled out.** An order that outranks any other. It would also undo a giving-up, and the loss that this had numbered.

**Tests.** `a_server_that_has_not_heard_of_a_drain_…`, `operate_cancel_of_unheard_drain.py`.

**Cost.** A cancel that is repeated while the machine is silent is refused. A machine of which one peer has already left is still said to stay, with the rest.
