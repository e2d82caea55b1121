# Cursors and idle sockets fill a loop, and shut laptops make searches dear (limits-5, limits-10, limits-13)

- **Found by** a tester of the limits.
- **Showed:** one socket's cursors took another peer's whole loop, and so did 7,000 idle sockets while one lawyer typed. With 2,000 shut laptops, searches got 429.
- **Cause:** writing to sockets was charged to nobody, and a list was charged for laptops, which answer none.
- **Fix:** a cursor that the next message replaces is dropped, and a hasty one costs its author 5 ms. A document with over 500 sockets has its rounds
  further apart. A list is charged for servers alone.
- **Test:** the last two of `floods.rs` in the simulator, and `a_document_gets_no_more_frames_for_having_ever_more_sockets`.
- **Cost:** among 7,000 sockets on one peer, everyone in that document sees others' keys 0.3 s late.
