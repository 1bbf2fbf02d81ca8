; The Windows installer. bundle.py runs makensis on it, and defines BUNDLE, VERSION and OUTPUT.
; It installs for one user, so it needs no administrator. That user's home (%LOCALAPPDATA%\lanternfish) and
; downloads lie outside the program's folder, and neither the installer nor the uninstaller deletes them.

Target amd64-unicode
RequestExecutionLevel user
ManifestDPIAware true
SetCompressor /SOLID zlib

Name "Lanternfish"
OutFile "${OUTPUT}"
InstallDir "$LOCALAPPDATA\Programs\Lanternfish"
BrandingText "Lanternfish ${VERSION}"

!define PROGRAM "$INSTDIR\program"
!define ICON "${PROGRAM}\lanternfish.ico"
!define WINDOWLESS "${PROGRAM}\pythonw.exe"
!define CLASSES "Software\Classes"
!define RUN "Software\Microsoft\Windows\CurrentVersion\Run"
!define LISTING "Software\Microsoft\Windows\CurrentVersion\Uninstall\Lanternfish"

!include LogicLib.nsh
!include MUI2.nsh
!define MUI_ICON "lanternfish.ico"
!define MUI_UNICON "lanternfish.ico"
!define MUI_WELCOMEPAGE_TEXT "Lanternfish lets you read, listen to and keep the collections of community archives.$\n$\n\
    It will be installed for you alone, and needs no administrator. Have your archive's invitation ready.$\n$\n\
    Nobody independent has audited Lanternfish. Do not stake your safety on it."
!define MUI_FINISHPAGE_RUN "${WINDOWLESS}"
!define MUI_FINISHPAGE_RUN_PARAMETERS "-m lanternfish open"
!define MUI_FINISHPAGE_RUN_TEXT "Open Lanternfish"
!define MUI_UNCONFIRMPAGE_TEXT_TOP "The program will be removed. Your downloads, your own files, and your keys and \
    settings (in $LOCALAPPDATA\lanternfish) stay where they are."
!insertmacro MUI_PAGE_WELCOME
!insertmacro MUI_PAGE_INSTFILES
!insertmacro MUI_PAGE_FINISH
!insertmacro MUI_UNPAGE_CONFIRM
!insertmacro MUI_UNPAGE_INSTFILES
!insertmacro MUI_LANGUAGE English

; Runs one of Lanternfish's commands, without a console window, and waits for it.
!macro Command ARGUMENTS
    nsExec::Exec '"${PROGRAM}\python.exe" -m lanternfish ${ARGUMENTS}'
    Pop $0
!macroend

; The folder is deleted only if it is ours, since /D on the command line can name any other.
!macro RemoveProgram
    ${If} ${FileExists} "${PROGRAM}\packages\lanternfish\__init__.py"
        !insertmacro Command "stop"
        ; A file that is in use cannot be deleted, and the daemon ends a moment after it has said that it stopped.
        ${For} $1 1 20
            Delete "${PROGRAM}\python311.dll"
            ${IfNot} ${FileExists} "${PROGRAM}\python311.dll"
                ${Break}
            ${EndIf}
            Sleep 500
        ${Next}
        ${If} ${FileExists} "${PROGRAM}\python311.dll"
            MessageBox MB_ICONSTOP "Lanternfish is still running. Close it, or restart the computer, and try again." /SD IDOK
            Abort
        ${EndIf}
        RMDir /r "${PROGRAM}"
    ${EndIf}
!macroend

; A stranger writes the link or names the file, so it comes after `--`, where nothing is taken for an option.
!macro Handle CLASS DESCRIPTION
    WriteRegStr HKCU "${CLASSES}\${CLASS}" "" "${DESCRIPTION}"
    WriteRegStr HKCU "${CLASSES}\${CLASS}\DefaultIcon" "" "${ICON}"
    WriteRegStr HKCU "${CLASSES}\${CLASS}\shell\open" "FriendlyAppName" "Lanternfish"
    WriteRegStr HKCU "${CLASSES}\${CLASS}\shell\open\command" "" '"${WINDOWLESS}" -m lanternfish open -- "%1"'
!macroend

!macro AnnounceHandlers
    System::Call "shell32::SHChangeNotify(i 0x08000000, i 0, p 0, p 0)" ; SHCNE_ASSOCCHANGED
!macroend

Section
    !insertmacro RemoveProgram
    SetOutPath "$INSTDIR"
    File "${BUNDLE}/LICENSE"
    File "${BUNDLE}/lanternfish.cmd"
    SetOutPath "${PROGRAM}"
    File /r "${BUNDLE}/program/*"
    File "lanternfish.ico"
    WriteUninstaller "$INSTDIR\Uninstall.exe"

    SetOutPath "$PROFILE" ; the shortcuts' working folder, which must not be one that an upgrade deletes
    CreateShortcut "$SMPROGRAMS\Lanternfish.lnk" "${WINDOWLESS}" "-m lanternfish open" "${ICON}"
    CreateShortcut "$SMPROGRAMS\Stop Lanternfish.lnk" "${WINDOWLESS}" "-m lanternfish stop" "${ICON}"

    !insertmacro Handle "lanternfish" "URL:Lanternfish link"
    WriteRegStr HKCU "${CLASSES}\lanternfish" "URL Protocol" ""
    !insertmacro Handle "Lanternfish.Invitation" "Lanternfish invitation"
    WriteRegStr HKCU "${CLASSES}\.lanternfish" "" "Lanternfish.Invitation"
    !insertmacro AnnounceHandlers

    WriteRegStr HKCU "${LISTING}" "DisplayName" "Lanternfish"
    WriteRegStr HKCU "${LISTING}" "DisplayVersion" "${VERSION}"
    WriteRegStr HKCU "${LISTING}" "DisplayIcon" "${ICON}"
    WriteRegStr HKCU "${LISTING}" "UninstallString" '"$INSTDIR\Uninstall.exe"'
    WriteRegDWORD HKCU "${LISTING}" "NoModify" 1
    WriteRegDWORD HKCU "${LISTING}" "NoRepair" 1
SectionEnd

Section Uninstall
    SetOutPath "$TEMP" ; a working folder cannot be removed
    ; Each home has its own entry, whose name begins with ours.
    StrCpy $1 0
    ${Do}
        EnumRegValue $0 HKCU "${RUN}" $1
        ${IfThen} $0 == "" ${|} ${Break} ${|}
        StrCpy $2 $0 12
        ${If} $2 == "lanternfish-"
        ${OrIf} $2 == "lanternfish"
            ClearErrors
            DeleteRegValue HKCU "${RUN}" $0
            ${IfNotThen} ${Errors} ${|} ${Continue} ${|}
        ${EndIf}
        IntOp $1 $1 + 1
    ${Loop}
    !insertmacro RemoveProgram
    Delete "$SMPROGRAMS\Lanternfish.lnk"
    Delete "$SMPROGRAMS\Stop Lanternfish.lnk"
    DeleteRegKey HKCU "${CLASSES}\lanternfish"
    DeleteRegKey HKCU "${CLASSES}\Lanternfish.Invitation"
    DeleteRegKey HKCU "${CLASSES}\.lanternfish"
    !insertmacro AnnounceHandlers
    DeleteRegKey HKCU "${LISTING}"
    Delete "$INSTDIR\LICENSE"
    Delete "$INSTDIR\lanternfish.cmd"
    Delete "$INSTDIR\Uninstall.exe"
    RMDir "$INSTDIR" ; only if nothing else has been put there
SectionEnd
