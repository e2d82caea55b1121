"""A client run's base can go back behind the run's own edits, so its next whole text writes them a second time."""

from _user import Cases, Firm, python_client

retract = python_client()
firm, cases = Firm(), Cases()
TEXT = "1. Fees. Pay within 30 days.\n2. Notices. By post.\n3. Law. Ohio.\n"


def two_clauses(doc, run):
    fees, notices = doc.clause("1"), doc.clause("2")
    run.rewrite(fees, fees.text + " Interest is 5%.")
    run.rewrite(notices, "2. Notices. By email.")


def repeated_key(doc, run):
    run.replace("post", "email", key="a")
    run.replace("30 days.", "30 days. Interest is 5%.", key="b")
    run.replace("post", "email", key="a")


def control(doc, run):
    run.replace("post", "email")
    run.replace("30 days.", "30 days. Interest is 5%.")


def trial(name, work, may_refuse=True):
    path = firm.new(TEXT)
    doc = retract.Client(firm.urls, firm.agent).document(path[6:])
    wanted = []
    with doc.run("x") as run:
        try:
            work(doc, run, wanted)
        except retract.Refused:
            wanted = wanted[-2:] if may_refuse else []
        else:
            wanted = wanted[-1:]
    cases.check(name, firm.text(path), firm.text(path) in wanted)


def then_whole_text(first):
    def work(doc, run, wanted):
        first(doc, run)
        now = doc.read().text
        wanted += [now, now.replace("Ohio", "Utah")]
        run.edit([retract.Rewrite(wanted[-1])])  # Nobody else has written, so the run's own edits add up to `now`.

    return work


def one_read_twice(doc, run, wanted):
    seen = doc.read()
    wanted += [seen.text.replace("30", "60")]
    run.rewrite(seen, wanted[-1])
    wanted += [wanted[-1].replace("post", "email")]
    run.rewrite(seen, wanted[-1])


trial("control", then_whole_text(control), may_refuse=False)
trial("two clauses read first, then rewritten", then_whole_text(two_clauses))
trial("a keyed call repeated", then_whole_text(repeated_key))
trial("two drafts from one read", one_read_twice)
cases.end()
