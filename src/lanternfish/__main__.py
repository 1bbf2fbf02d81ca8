from lanternfish.cli import main

main()
