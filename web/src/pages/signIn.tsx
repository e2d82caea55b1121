import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { signIn, signInProblem } from "../account";
import { healthOf, messageOf } from "../api/client";
import { homeUrl } from "../home";
import { goToProvider } from "../oauth";
import { replace, routeIn } from "../route";
import { Problem } from "../ui/parts";
import { useTitle } from "./frame";

const ASK_AGAIN_MS = 3000;

/** Whether the peer has a provider. It is asked until it answers, and till then no button may be called "Sign in". */
function useProvider(): boolean | undefined {
  const hasProvider = useSignal<boolean | undefined>(undefined);
  useEffect(() => {
    const ask = () =>
      void healthOf(homeUrl()).then(
        ({ sign_in = false }) => (clearInterval(timer), (hasProvider.value = sign_in)),
        String,
      );
    const timer = setInterval(ask, ASK_AGAIN_MS);
    ask();
    return () => clearInterval(timer);
  }, []);
  return hasProvider.value;
}

export function SignInPage() {
  useTitle("Sign in");
  const [hasProvider, busy] = [useProvider(), useSignal(false)];
  const submit = (event: Event) => {
    event.preventDefault();
    const pasted = (new FormData(event.target as HTMLFormElement).get("token") as string).trim();
    const { token = pasted, ...place } = routeIn(/#.*/.exec(pasted)?.[0] ?? "");
    if (Object.keys(place).length) replace(place);
    void signIn(token);
  };
  const leave = () => {
    [busy.value, signInProblem.value] = [true, ""];
    goToProvider().catch((error: unknown) => ([busy.value, signInProblem.value] = [false, messageOf(error)]));
  };
  return (
    <main class="centred">
      <form class="card stack" onSubmit={submit}>
        <h1 class="brand">
          <img src="icon.svg" alt="" /> Sign in to Retract
        </h1>
        {hasProvider && (
          <>
            <button type="button" class="primary" aria-disabled={busy.value} onClick={() => busy.value || leave()}>
              Sign in
            </button>
            <p class="muted">That uses your firm's account. Or paste a token, if you were given one.</p>
          </>
        )}
        <label>
          Token or sign-in link
          <input name="token" type="password" autocomplete="off" required />
        </label>
        <Problem text={signInProblem.value} />
        {hasProvider === false ? <button class="primary">Sign in</button> : <button>Use this token</button>}
        {hasProvider === false && (
          <p class="muted">
            Whoever runs your cluster can make you one with <code>retract token</code>. On your own machine,{" "}
            <code>retract up</code> prints a link.
          </p>
        )}
      </form>
    </main>
  );
}
