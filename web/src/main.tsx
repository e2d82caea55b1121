import { effect, signal, untracked } from "@preact/signals";
import { render } from "preact";
import { account, resume, signIn } from "./account";
import { AgentsPage } from "./firm/agents";
import { MatterPage } from "./firm/matter";
import { PeoplePage } from "./firm/people";
import { comeBack, keepRenewing } from "./oauth";
import { ClusterPage } from "./pages/cluster";
import { DocumentPage } from "./pages/document";
import { HomePage, TrashPage } from "./pages/home";
import { UnstoredTyping } from "./pages/saving";
import { SignInPage } from "./pages/signIn";
import { SweepPage } from "./pages/sweep";
import { QueuePage } from "./queue/page";
import { replace, route } from "./route";
import "./styles/index.css";
import { Shelf } from "./sync/shelf";
import { guardClicks } from "./ui/aim";
import { Notices } from "./ui/notices";
import { runEffectsAtOnce } from "./ui/timing";

const signingIn = signal(false);

function Page() {
  const { doc, matter, page } = route.value;
  const who = account.value;
  if (signingIn.value) return null;
  if (!who) return <SignInPage />;
  if (doc) return <DocumentPage key={doc + who.client.token} account={who} id={doc} />;
  if (page === "review") return <QueuePage key={who.client.token} account={who} />;
  if (matter && page !== "documents") return <MatterPage key={matter + who.client.token} account={who} id={matter} />;
  if (page === "trash") return <TrashPage key={who.client.token} account={who} />;
  if (page === "agents") return <AgentsPage key={who.client.token} account={who} />;
  if (page === "people") return <PeoplePage key={who.client.token} account={who} />;
  if (page === "cluster") return <ClusterPage account={who} />;
  if (page === "sweep") return <SweepPage account={who} />;
  return <HomePage key={who.client.token} account={who} />;
}

runEffectsAtOnce();
guardClicks();
const returning = comeBack();
if (returning) {
  signingIn.value = true;
  void returning.finally(() => (signingIn.value = false));
} else if (!route.value.token) resume();
keepRenewing();

effect(() => {
  const { token, ...rest } = route.value;
  if (!token) return;
  untracked(() => {
    signingIn.value = true;
    // The token leaves the address bar at once, so that copying the address shares the document and nothing more.
    replace(rest);
    void signIn(token).finally(() => (signingIn.value = false));
  });
});

addEventListener("beforeunload", (event) => Shelf.unstored.peek().length && event.preventDefault());
addEventListener("pagehide", () => Shelf.unstored.peek().forEach((shelf) => shelf.part()));
// Documents close when the page goes, so one that the browser brings back from its cache starts afresh.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

render(
  <>
    <Page />
    <Notices>
      <UnstoredTyping />
    </Notices>
  </>,
  document.body.appendChild(Object.assign(document.createElement("div"), { id: "app" })),
);

// Without it the editor still works, but cannot be reloaded while its peer is down.
navigator.serviceWorker?.register("sw.js").catch(() => undefined);
