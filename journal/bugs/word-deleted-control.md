# A deleted content control stayed empty in a redline (K47)

- **Found by** the known issues. So did the other copy of a moved one, and one around whole paragraphs.
- **Cause.** Only its content was tracked.
- **Fix.** A control whose content is all deleted or inserted gets the ranges by which Word tracks a control itself. It costs nothing.
- **Test.** `word_deleted_control_stays_empty_in_a_redline.py`.
