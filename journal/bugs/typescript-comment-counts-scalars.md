# The passages of a refused comment had wrong offsets in TypeScript

- **Found by** the tester of the clients, as a lead. After an emoji they counted scalar values.
- **Cause and fix.** `comment` sent no `unit`, and now does.
- **Cost.** Nothing.
- **Test.** "the passages of a refused comment count as JavaScript does" in `clients/typescript/test/client.test.ts`.
