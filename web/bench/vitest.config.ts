import { defineConfig } from "vitest/config";

// Vitest is only the runner here: it starts the cluster and the browser. Nothing is asserted about time.
export default defineConfig({
  test: {
    include: ["bench/editor.ts"],
    testTimeout: 600_000,
    hookTimeout: 60_000,
    disableConsoleIntercept: true,
    expect: { poll: { timeout: 60_000 } },
  },
});
