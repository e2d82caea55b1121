/** How the open document's text is read. In one from Word, stars, underscores and brackets are characters like any other. */
export const dialect = { isMarkdown: true };
