@"%~dp0program\python.exe" -m lanternfish open --at-login || pause
