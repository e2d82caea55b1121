import { spawnSync } from "node:child_process";

/** After SIGSTOP, a process answers on until its first thread gets a core and stops the others, so this waits for that. */
export function sendSignal(pid: number, signal: NodeJS.Signals): void {
  process.kill(pid, signal);
  const state = () => spawnSync("ps", ["-o", "state=", "-p", String(pid)], { encoding: "utf8" }).stdout;
  while (signal === "SIGSTOP" && /[DIRSU]/.test(state().trim().charAt(0)));
}
