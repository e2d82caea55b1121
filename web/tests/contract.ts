// A made-up contract, and an agent's rewrite of it.

export const CONTRACT = `# Equipment Hire Agreement

This Agreement is between Marlow Plant Ltd (the “**Owner**”) and Tern Civil Works Ltd (the “**Hirer**”).

**1. Hire**. The Owner hires the equipment in the schedule to the Hirer for the hire period.

**2. Delivery**. The Owner will deliver the equipment to the site by noon on the first day.

**3. Charges**.

**3.1** Invoices. The Owner will invoice monthly, and the Hirer will pay each invoice within 30 days of its date.

**3.2** Interest. A late payment bears interest at two percent a year above the base rate, until it is paid.

**3.3** Disputes. The Hirer may withhold a sum that it disputes in good faith, and must give its reasons in writing.

**4. Liability**.

**4.1** Cap. Neither party is liable for more than the charges paid in the twelve months before the claim arose.

**4.2** Exceptions. Nothing in this Agreement limits liability for death, personal injury or fraud.

**5. Insurance**. The Hirer will insure the equipment for its full replacement value.

**6. Termination**. Either party may end this Agreement on 14 days' written notice.

**7. Notices**. A notice must be in writing and sent to the other party's registered office.

**8. Governing Law**. This Agreement is governed by the law of England and Wales.
`;

export const REWRITE: [string, string][] = [
  ["within 30 days", "within 60 days"],
  ["two percent", "eight percent"],
  ["may withhold", "shall never retain"],
  ["twelve months", "three weeks"],
  ["or fraud.", "or fraud. The Hirer waives every other remedy."],
];

export function replaced(text: string, pairs: [string, string][]): string {
  return pairs.reduce((result, [find, replace]) => result.replace(find, replace), text);
}
