import { signIn, signInProblem } from "../account";
import { replace, routeIn } from "../route";
import { Problem } from "../ui/parts";
import { useTitle } from "./frame";

export function SignInPage() {
  useTitle("Sign in");
  const submit = (event: Event) => {
    event.preventDefault();
    const pasted = (new FormData(event.target as HTMLFormElement).get("token") as string).trim();
    const { token = pasted, ...place } = routeIn(/#.*/.exec(pasted)?.[0] ?? "");
    if (Object.keys(place).length) replace(place);
    void signIn(token);
  };
  return (
    <main class="centred">
      <form class="card stack" onSubmit={submit}>
        <h1 class="brand">
          <img src="icon.svg" alt="" /> Sign in to Retract
        </h1>
        <label>
          Token or sign-in link
          <input name="token" type="password" autocomplete="off" required />
        </label>
        <Problem text={signInProblem.value} />
        <button class="primary">Sign in</button>
        <p class="muted">
          Whoever runs your cluster can make you one with <code>retract token</code>. On your own machine,{" "}
          <code>retract up</code> prints a link.
        </p>
      </form>
    </main>
  );
}
