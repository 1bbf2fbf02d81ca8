# Overload, and the retry budget
