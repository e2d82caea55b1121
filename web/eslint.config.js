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
        {
          selector:
            "MemberExpression[property.name='route'][object.property.name='page'][object.object.type!='ThisExpression']",
          message: "Use Tab.route, which does not race the service worker.",
        },
      ],
    },
  },
);
