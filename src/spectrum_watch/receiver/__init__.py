"""The receiver: stores its radio's measurements and answers queries about them."""
