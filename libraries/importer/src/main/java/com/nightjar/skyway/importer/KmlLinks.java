package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

/** Joins the documents of a KMZ archive that link to each other, as GDAL writes its layers. */
final class KmlLinks {
  private static final int MAX_DOCUMENT_COUNT = 256;

  private KmlLinks() {}

  /** Returns the main document, with a folder in place of each link to another of the archive. */
  static XmlElement joinDocuments(SequencedMap<String, byte[]> contentByName) throws IOException {
    PlanValidator.requireLimit(".kml files", contentByName.size(), MAX_DOCUMENT_COUNT);
    Map<String, byte[]> unlinked = new LinkedHashMap<>(contentByName);
    String mainName =
        unlinked.containsKey("doc.kml") ? "doc.kml" : contentByName.firstEntry().getKey();
    XmlElement root = XmlElement.parseDocument(Objects.requireNonNull(unlinked.remove(mainName)));
    if (unlinked.isEmpty()) {
      return root;
    }
    for (XmlElement link :
        root.streamDescendants().filter(child -> child.getName().equals("NetworkLink")).toList()) {
      String href = link.getChild("Link").getField("href").text();
      if (unlinked.remove(href.replaceFirst("^\\./", "")) instanceof byte[] content) {
        replaceLink(link, XmlElement.parseDocument(content));
      }
    }
    if (!unlinked.isEmpty()) {
      throw RequestException.createInvalid(
          "%.80s has no link to %.200s; extract the files and import each",
          mainName, unlinked.keySet());
    }
    return root;
  }

  /** The folder keeps the link's time and attributes, which its features inherit. */
  private static void replaceLink(XmlElement link, XmlElement linkedRoot) {
    Element element = link.element();
    Document document = element.getOwnerDocument();
    Stream.of("Link", "refreshVisibility", "flyToView")
        .flatMap(name -> link.listChildren(name).stream())
        .forEach(child -> element.removeChild(child.element()));
    for (XmlElement child : linkedRoot.listChildren()) {
      element.appendChild(document.importNode(child.element(), true));
    }
    document.renameNode(element, element.getNamespaceURI(), "Folder");
  }
}
