// Hocuspocus with no extensions, so it stores nothing. Arguments: the port, and how long it may gather broadcasts.
import { Server } from "@hocuspocus/server";

const [port, flushDelay] = process.argv.slice(2).map(Number);
await new Server({ address: "127.0.0.1", port, flushDelay, quiet: true }).listen();
