from skerry.cli import main

main(prog_name="skerry")
