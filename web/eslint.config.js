import typescript from "typescript-eslint";

export default typescript.config(
  { ignores: ["dist", "public", "eslint.config.js"] },
  typescript.configs.recommendedTypeChecked,
  {
    languageOptions: { parserOptions: { projectService: true } },
    rules: {
      "max-lines": ["error", 500],
      "no-restricted-syntax": [
        "error",
        {
          selector: "[name=/^(innerHTML|outerHTML|insertAdjacentHTML|dangerouslySetInnerHTML)$/]",
          message: "Users' text must stay text: build elements instead.",
        },
      ],
    },
  },
);
