"""The files that users bring and take away, and the rules that derive their content from maps."""
